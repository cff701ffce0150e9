/** Carries a session's datagrams. Addresses are the servers' UDP addresses, as `IP:PORT`. */
export interface Transport {
  /** The session sets this; the transport calls it for each datagram. */
  onDatagram: (source: string, datagram: Uint8Array) => void;
  /**
   * May drop the datagram. The transport may keep `datagram`. `silenceMs` is for how long that server has owed an
   * answer; a transport that wraps another should pass it on.
   */
  send(
    destination: string,
    datagram: Uint8Array<ArrayBuffer>,
    silenceMs?: number,
  ): void;
  close(): void;
}

export interface SessionConfig {
  /** How many frames the game may simulate past the last confirmed frame. Default 30. */
  predictionWindowFrames: number;
  /** How many frames after it was sampled a local input takes effect. Default 0. */
  inputDelayFrames: number;
  /** The most new frames that one `advance` simulates while the game works through a backlog. Default 120. */
  catchUpFramesPerAdvance: number;
  /** How long the session runs without progress from the room before it fails. Default 60,000. */
  pauseTimeoutMs: number;
}

export interface SessionInfo {
  roomId: string;
  seatCount: number;
  /** 0 in a synctest. */
  tickHz: number;
  inputBytes: number;
  localSeats: number[];
  /** The number of states that the game must be able to hold. */
  slotCount: number;
}

export type SessionState =
  | "joining"
  | "waiting"
  | "catchingUp"
  | "playing"
  | "interrupted"
  | "ended"
  | "left"
  | "failed";

export interface SessionStats {
  state: SessionState;
  /** The session is over and has nothing more to send. */
  isClosed: boolean;
  /** The smoothed round-trip time, or 0 if it is not known yet. */
  rttMs: number;
  /** How much earlier than necessary inputs are sent, to cover jitter. */
  marginMs: number;
  /** The time until `advance` next has work to do. */
  nextTickDelayMs: number;
}

export interface AdvanceReport {
  /** The frame that the game's state is at after the requests. */
  frame: number;
  confirmedFrameCount: number;
  /** The frames simulated for the first time. */
  newFrameCount: number;
  /** The frames simulated again after a misprediction. */
  rollbackDepthFrames: number;
  /** The frames for which no local input will be sent, because the session was too far behind. */
  skippedFrameCount: number;
  /** A new frame was due, but the prediction window is full. */
  isFrozen: boolean;
}

/** A seat's bytes, or why it has none: they came too late, the player is not connected, or has left for good. */
export type SeatInput = Uint8Array | "late" | "absent" | "left";

/** A message from a player or the backend, which every client gets once, with the same frame and in the same order. */
export interface Command {
  seat: number | "backend";
  payload: Uint8Array;
}

/** A player's measurements of its own connection. */
export interface SeatStats {
  rttMs: number;
  lossPercent: number;
}

/** A step that the game must perform. */
export type SessionRequest =
  /** Copy the current state into `slot`. */
  | { kind: "saveState"; frame: number; slot: number }
  /** Replace the current state with the one in `slot`. */
  | { kind: "loadState"; frame: number; slot: number }
  /** Apply `inputs`, which may be predictions, to the current state. */
  | {
      kind: "advanceFrame";
      frame: number;
      inputs: SeatInput[];
      /** The seats whose input or marker is a prediction. */
      predictedSeats: number[];
      commands: Command[];
    }
  /** `inputs` are final for `frame`, and so is the resulting state in `slot`. Happens once per frame, in order. */
  | {
      kind: "confirmFrame";
      frame: number;
      inputs: SeatInput[];
      commands: Command[];
      slot: number;
    }
  /** Hash the state in `slot` and pass the hash to `reportChecksum`. */
  | { kind: "reportChecksum"; frame: number; slot: number }
  /** Serialize the state in `slot` and pass the bytes to `supplySnapshot`. */
  | { kind: "serializeState"; frame: number; slot: number }
  /** Replace the current state with the serialized `state`. */
  | { kind: "restoreSnapshot"; frame: number; state: Uint8Array };

/** Returns the input to assume for `seat` at `frame`, or undefined to keep `defaultInput`. */
export type InputPredictor = (
  seat: number,
  frame: number,
  defaultInput: SeatInput,
) => Uint8Array | undefined;

export type Failure =
  | "seatExpired"
  | "seatLeft"
  | "superseded"
  | "roomEnded"
  | "tooManySessions"
  | "timedOut"
  | "versionMismatch"
  | "downlinkTooSlow"
  | "kicked"
  | "replaced"
  | "unsupportedFeature"
  | "unknownSecret"
  | "unreachable"
  | "roomLost";

/** The progress of a session from a replay or a segment. */
export interface ReplayPosition {
  /** The frame that the game's state is at after the requests. */
  frame: number;
  /** The number of frames in the match, or in its segments so far. */
  frameCount: number;
  /** The index of the segment to fetch, or undefined if the session has all frames. */
  nextSegmentIndex: number | undefined;
  /** Whether the game needs another `advance` to reach the frame of a seek. */
  isSeeking: boolean;
}

/** An advisory notification. */
export type SessionEvent =
  | { kind: "joined" | "started" | "interrupted" | "resumed" }
  /** The backend has paused the match, or has resumed it. Keep running the loop meanwhile. */
  | { kind: "paused" | "unpaused" }
  | { kind: "leaderChanged"; address: string }
  | {
      kind:
        | "seatJoined"
        | "seatReady"
        | "seatDropped"
        | "seatReturned"
        | "seatLeft"
        | "seatCatchingUp"
        | "seatCaughtUp";
      seat: number;
    }
  /** No server has answered the join for 2 s. The session keeps trying until its pause timeout. */
  | { kind: "unreachable"; message: string }
  | { kind: "ended"; frameCount: number }
  | { kind: "desync"; frame: number; minoritySeats: number[] }
  | { kind: "failed"; failure: Failure; message: string };

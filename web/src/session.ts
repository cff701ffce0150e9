import {
  type Abi,
  type OutputWords,
  FramelogError,
  checkUint32,
  decodeEnumerator,
} from "./abi.js";
import { SessionClock } from "./session-clock.js";
import type {
  AdvanceReport,
  Command,
  InputPredictor,
  SeatInput,
  SeatStats,
  ReplayPosition,
  SessionEvent,
  SessionInfo,
  SessionRequest,
  SessionStats,
  Transport,
} from "./types.js";

// The enumerators of framelog.h in declaration order.
const STATES = [
  "joining",
  "waiting",
  "catchingUp",
  "playing",
  "interrupted",
  "ended",
  "left",
  "failed",
] as const;
const REQUEST_KINDS = [
  "saveState",
  "loadState",
  "advanceFrame",
  "confirmFrame",
  "reportChecksum",
  "serializeState",
  "restoreSnapshot",
  "predictInputs",
] as const;
const EVENT_KINDS = [
  "joined",
  "started",
  "leaderChanged",
  "interrupted",
  "resumed",
  "ended",
  "desync",
  "failed",
  "seatJoined",
  "seatReady",
  "seatDropped",
  "seatReturned",
  "seatLeft",
  "seatCatchingUp",
  "seatCaughtUp",
  "transportChanged",
  "unreachable",
  "paused",
  "unpaused",
] as const;
const FAILURES = [
  "seatExpired",
  "seatLeft",
  "superseded",
  "roomEnded",
  "tooManySessions",
  "timedOut",
  "versionMismatch",
  "downlinkTooSlow",
  "kicked",
  "replaced",
  "unsupportedFeature",
  "unknownSecret",
  "unreachable",
  "roomLost",
] as const;
const MAX_SEAT_COUNT = 16;
const BACKEND_SEAT = 255;
/** A session sends nothing this long after its last `advance`. A hidden tab's timers run once a second. */
const LOOP_TIMEOUT_MS = 2000;

/**
 * A live or local session, a replay or a synctest. On each rendered frame, call `addLocalInput` and `advance`, perform every
 * request of `pollRequests`, and read `pollEvents`. Call `close` at the end.
 */
export class Session {
  readonly info: SessionInfo;
  readonly #abi: Abi;
  readonly #transport: Transport | undefined;
  readonly #hasClock: boolean;
  #advanceTimeMs = 0;
  readonly #clock = new SessionClock();
  #handle: number | undefined;
  #predictInput: InputPredictor | undefined;

  /** @internal */
  constructor(
    abi: Abi,
    handle: number,
    transport?: Transport,
    hasClock = transport !== undefined,
  ) {
    this.#hasClock = hasClock;
    this.#abi = abi;
    this.#handle = handle;
    this.#transport = transport;
    const [idLow, idHigh, seatCount, tickHz, inputBytes, seats, slotCount] =
      abi.getOutput("framelog_session_get_info", handle);
    const roomId = [idHigh, idLow]
      .map((word) => word.toString(16).padStart(8, "0"))
      .join("");
    this.info = {
      roomId,
      seatCount,
      tickHz,
      inputBytes,
      localSeats: listSeats(seats),
      slotCount,
    };
    if (transport) {
      // An address only chooses a gateway. The browser races the families of that gateway's host name.
      abi.callFunction("framelog_session_disable_address_racing", handle);
      transport.onDatagram = (source, datagram) =>
        this.#handleDatagram(source, datagram);
    }
  }

  /** Sets the input of a local seat for all following ticks, until the next call. A press bit is one press instead. */
  addLocalInput(seat: number, input: Uint8Array): void {
    this.#abi.callFunction(
      "framelog_session_add_local_input",
      this.#getHandle(),
      checkUint32("seat", seat),
      input,
      input.length,
    );
  }

  /**
   * Marks the set bits of `mask`, which has `inputBytes` bytes, as presses for all seats. Set such a bit in one
   * `addLocalInput` call, when its button goes down. It is then in exactly one confirmed frame, or in none if no frame
   * can take it for a second.
   */
  setPressMask(mask: Uint8Array): void {
    this.#abi.callFunction(
      "framelog_session_set_press_mask",
      this.#getHandle(),
      mask,
      mask.length,
    );
  }

  /** Moves the input delay to `delayFrames`, by one frame in 8 ticks, and ends the automatic delay. */
  setInputDelay(delayFrames: number): void {
    this.#abi.callFunction(
      "framelog_session_set_input_delay",
      this.#getHandle(),
      checkUint32("delayFrames", delayFrames),
    );
  }

  /**
   * Lets the session choose the least input delay, up to `maxDelayFrames`, at which about 99% of confirmations roll
   * back at most `rollbackBudgetFrames`. Each tick after the first of one `advance` uses a frame of that budget.
   */
  setAutomaticInputDelay(
    rollbackBudgetFrames: number,
    maxDelayFrames: number,
  ): void {
    this.#abi.callFunction(
      "framelog_session_set_automatic_input_delay",
      this.#getHandle(),
      checkUint32("rollbackBudgetFrames", rollbackBudgetFrames),
      checkUint32("maxDelayFrames", maxDelayFrames),
    );
  }

  /** Returns the current input delay in frames. */
  getInputDelay(): number {
    return this.#abi.getOutput(
      "framelog_session_get_input_delay",
      this.#getHandle(),
    )[0];
  }

  /** Declares that the game performs `serializeState` and `restoreSnapshot`. Call it directly after `connect`. */
  enableSnapshots(): void {
    this.#abi.callFunction(
      "framelog_session_enable_snapshots",
      this.#getHandle(),
    );
  }

  /** Answers a `serializeState` request with at most 512 KiB. */
  supplySnapshot(frame: number, state: Uint8Array): void {
    this.#abi.callFunction(
      "framelog_session_supply_snapshot",
      this.#getHandle(),
      checkUint32("frame", frame),
      state,
      state.length,
    );
  }

  /** Makes `pollRequests` call `predictInput` for each roommate's seat, before each predicted frame. */
  setInputPredictor(predictInput: InputPredictor): void {
    this.#abi.callFunction(
      "framelog_session_enable_custom_prediction",
      this.#getHandle(),
    );
    this.#predictInput = predictInput;
  }

  /**
   * Saves only one state in `intervalFrames`, from 1 to 60. The slot of a `confirmFrame` then holds the newest saved
   * state up to its result. Call it before the first `advance`.
   */
  setSaveInterval(intervalFrames: number): void {
    this.#abi.callFunction(
      "framelog_session_set_save_interval",
      this.#getHandle(),
      checkUint32("intervalFrames", intervalFrames),
    );
  }

  /**
   * Sizes each `advance` so that its requests take about `budgetMs`, at most 100. A catch-up then saves only the last
   * state of each `advance`, so only the slot of its last `confirmFrame` is valid.
   */
  setCatchUpBudget(budgetMs: number): void {
    this.#abi.callFunction(
      "framelog_session_set_catch_up_budget",
      this.#getHandle(),
      checkUint32("budgetMs * 1000", Math.round(budgetMs * 1000)),
    );
  }

  /** Tells the room that the game can play. A room with the `ready_signal` feature waits for this until its join timeout. */
  setReady(): void {
    this.#abi.callFunction("framelog_session_set_ready", this.#getHandle());
  }

  /**
   * Queues a command of at most 512 bytes for a local seat. Unless the session or the match ends first, one confirmed
   * frame carries it, after this session's earlier commands.
   */
  sendCommand(seat: number, payload: Uint8Array): void {
    this.#abi.callFunction(
      "framelog_session_send_command",
      this.#getHandle(),
      checkUint32("seat", seat),
      payload,
      payload.length,
    );
  }

  /** Reports that the confirmed `frame` decided the match. The match ends once more than half of the players have. */
  submitOutcome(frame: number, outcome: string): void {
    if (outcome.includes("\0")) {
      throw new FramelogError(
        "invalidArgument",
        "outcome must not contain U+0000",
      );
    }
    this.#abi.callFunction(
      "framelog_session_submit_outcome",
      this.#getHandle(),
      checkUint32("frame", frame),
      outcome,
    );
  }

  /** Returns the room's metadata once it has arrived, which is before the first frame. */
  getMetadata(): string | undefined {
    const words = this.#abi.pollOutput(
      "framelog_session_get_metadata",
      this.#getHandle(),
    );
    return (
      words &&
      new TextDecoder("utf-8", { ignoreBOM: true }).decode(
        this.#abi.copyBytes(words[0], words[1]),
      )
    );
  }

  /** Returns the latest report of the player who holds `seat`, in a room with the `seat_stats` feature. */
  getSeatStats(seat: number): SeatStats | undefined {
    const words = this.#abi.pollOutput(
      "framelog_session_get_seat_stats",
      this.#getHandle(),
      checkUint32("seat", seat),
    );
    return words && { rttMs: words[0], lossPercent: words[1] };
  }

  /** Runs the ticks that are due and sends their inputs. It may be called at any rate. */
  advance(): AdvanceReport {
    this.#updateTime();
    const [
      frame,
      confirmedFrameCount,
      newFrameCount,
      rollbackDepthFrames,
      skippedFrameCount,
      frozenFlag,
    ] = this.#abi.getOutput("framelog_session_advance", this.#getHandle());
    this.#advanceTimeMs = this.#clock.readElapsedMs();
    this.#sendDatagrams();
    return {
      frame,
      confirmedFrameCount,
      newFrameCount,
      rollbackDepthFrames,
      skippedFrameCount,
      isFrozen: frozenFlag !== 0,
    };
  }

  *pollRequests(): Generator<SessionRequest, void> {
    const startTimeMs = performance.now();
    let words;
    while (
      (words = this.#abi.pollOutput(
        "framelog_session_poll_request",
        this.#getHandle(),
      ))
    ) {
      const [kindValue, frame, slot] = words;
      const kind = decodeEnumerator(REQUEST_KINDS, kindValue);
      if (kind === "advanceFrame") {
        yield {
          kind,
          frame,
          inputs: this.#decodeInputs(words),
          predictedSeats: this.#readPredictedSeats(),
          commands: this.#readCommands(),
        };
      } else if (kind === "confirmFrame") {
        yield {
          kind,
          frame,
          slot,
          inputs: this.#decodeInputs(words),
          commands: this.#readCommands(),
        };
      } else if (kind === "restoreSnapshot") {
        const [pointer, byteCount] = this.#abi.getOutput(
          "framelog_session_get_snapshot",
          this.#getHandle(),
        );
        yield { kind, frame, state: this.#abi.copyBytes(pointer, byteCount) };
      } else if (kind === "predictInputs") {
        this.#replacePredictions(frame, this.#decodeInputs(words));
      } else {
        yield { kind, frame, slot };
      }
    }
    if (this.#transport) {
      this.#abi.callFunction(
        "framelog_session_report_request_time",
        this.#getHandle(),
        Math.round((performance.now() - startTimeMs) * 1000),
      );
      // A hidden tab's next `advance` is too late for the last checksum. The game may still submit its outcome first.
      queueMicrotask(() => {
        if (this.#handle !== undefined) {
          this.#sendDatagrams();
        }
      });
    }
  }

  /** Answers a `reportChecksum` request with a hash of up to 64 bits. */
  reportChecksum(frame: number, checksum: bigint): void {
    this.#abi.callFunction(
      "framelog_session_report_checksum",
      this.#getHandle(),
      checkUint32("frame", frame),
      checksum,
    );
  }

  /** Keeps a copy of the serialized `state` after `frame` for as long as a desync can name it. Call it with each `reportChecksum`. */
  retainState(frame: number, state: Uint8Array): void {
    this.#abi.callFunction(
      "framelog_session_retain_state",
      this.#getHandle(),
      checkUint32("frame", frame),
      state,
      state.length,
    );
  }

  /** Returns the file for `framelog desync diff` after a `desync` event, once the game has retained the state of that frame. */
  createDesyncDump(): Uint8Array | undefined {
    const words = this.#abi.pollOutput(
      "framelog_session_create_desync_dump",
      this.#getHandle(),
    );
    return words && this.#abi.copyBytes(words[0], words[1]);
  }

  *pollEvents(): Generator<SessionEvent, void> {
    let words;
    while (
      (words = this.#abi.pollOutput(
        "framelog_session_poll_event",
        this.#getHandle(),
      ))
    ) {
      const [kindValue, frame, seats, failure, textPointer] = words;
      const kind = decodeEnumerator(EVENT_KINDS, kindValue);
      if (kind === "leaderChanged") {
        yield { kind, address: this.#abi.readText(textPointer) };
      } else if (kind === "unreachable") {
        yield { kind, message: this.#abi.readText(textPointer) };
      } else if (kind === "ended") {
        yield { kind, frameCount: frame };
      } else if (kind === "desync") {
        yield { kind, frame, minoritySeats: listSeats(seats) };
      } else if (kind === "failed") {
        yield {
          kind,
          failure: decodeEnumerator(FAILURES, failure - 1),
          message: this.#abi.readText(textPointer),
        };
      } else if (
        kind === "joined" ||
        kind === "started" ||
        kind === "interrupted" ||
        kind === "resumed" ||
        kind === "paused" ||
        kind === "unpaused"
      ) {
        yield { kind };
      } else if (kind !== "transportChanged") {
        yield { kind, seat: 31 - Math.clz32(seats) };
      }
    }
  }

  getStats(): SessionStats {
    this.#updateTime();
    const [state, closedFlag, rttUs, marginUs, delayUs] = this.#abi.getOutput(
      "framelog_session_get_stats",
      this.#getHandle(),
    );
    return {
      state: decodeEnumerator(STATES, state),
      isClosed: closedFlag !== 0,
      rttMs: rttUs / 1000,
      marginMs: marginUs / 1000,
      nextTickDelayMs: delayUs / 1000,
    };
  }

  /**
   * Returns the position after the last confirmed frame. Call it when no request is pending, and store it with the
   * state of the last `confirmFrame` request, so that a reloaded page can continue from there.
   */
  createCheckpoint(): Uint8Array {
    const [pointer, byteCount] = this.#abi.getOutput(
      "framelog_session_create_checkpoint",
      this.#getHandle(),
    );
    return this.#abi.copyBytes(pointer, byteCount);
  }

  /** Stops or continues the clock of a local session. Keep running the loop meanwhile. */
  setPaused(isPaused: boolean): void {
    this.#abi.callFunction(
      "framelog_session_set_paused",
      this.#getHandle(),
      Number(isPaused),
    );
  }

  /** Verifies the next segment, and adds its frames. After an error the session is unchanged. */
  appendSegment(file: Uint8Array): void {
    this.#abi.callFunction(
      "framelog_session_append_segment",
      this.#getHandle(),
      file,
      file.length,
    );
  }

  /**
   * Makes the next `advance` calls take a replay to the state at `frame`, by up to 10,000 frames each. An earlier frame
   * needs `enableSnapshots`. The frames on the way are not confirmed.
   */
  seek(frame: number): void {
    this.#abi.callFunction(
      "framelog_session_seek",
      this.#getHandle(),
      checkUint32("frame", frame),
    );
  }

  /** Returns the progress of a session from a replay or a segment. */
  getReplayPosition(): ReplayPosition {
    const [frame, frameCount, segmentIndex, seekingFlag] = this.#abi.getOutput(
      "framelog_session_get_replay_position",
      this.#getHandle(),
    );
    return {
      frame,
      frameCount,
      nextSegmentIndex: segmentIndex === 0 ? undefined : segmentIndex,
      isSeeking: seekingFlag !== 0,
    };
  }

  /** Returns the replay file of a local session's frames so far. The match continues. */
  exportReplay(): Uint8Array {
    const [pointer, byteCount] = this.#abi.getOutput(
      "framelog_session_export_replay",
      this.#getHandle(),
    );
    return this.#abi.copyBytes(pointer, byteCount);
  }

  /** Gives up the local seats for good. Keep running the loop until `isClosed`. */
  leave(): void {
    this.#abi.callFunction("framelog_session_leave", this.#getHandle());
  }

  /** Frees the session and closes its transport, without giving up its seats. */
  close(): void {
    if (this.#handle !== undefined) {
      this.#abi.callFunction("framelog_session_destroy", this.#handle);
      this.#handle = undefined;
      this.#transport?.close();
    }
  }

  #getHandle(): number {
    if (this.#handle === undefined) {
      throw new FramelogError("invalidArgument", "the session has been closed");
    }
    return this.#handle;
  }

  #updateTime(): void {
    if (this.#hasClock) {
      const nowUs = BigInt(Math.round(this.#clock.readElapsedMs() * 1000));
      this.#abi.callFunction(
        "framelog_session_set_time",
        this.#getHandle(),
        nowUs,
      );
    }
  }

  #handleDatagram(source: string, datagram: Uint8Array): void {
    if (this.#handle !== undefined) {
      this.#updateTime();
      this.#abi.callFunction(
        "framelog_session_handle_datagram",
        this.#handle,
        source,
        datagram,
        datagram.length,
      );
      // Each answer renews the server's stream, so answers alone would keep the seat of a stopped game.
      if (this.#clock.readElapsedMs() < this.#advanceTimeMs + LOOP_TIMEOUT_MS) {
        this.#sendDatagrams();
      }
    }
  }

  #sendDatagrams(): void {
    let words;
    while (
      this.#transport &&
      (words = this.#abi.pollOutput(
        "framelog_session_poll_datagram",
        this.#getHandle(),
      ))
    ) {
      const destination = this.#abi.readText(words[0]);
      const datagram = this.#abi.copyBytes(words[1], words[2]);
      const silenceMs = this.#abi.pollOutput(
        "framelog_session_get_silence",
        this.#getHandle(),
        destination,
      )?.[0];
      this.#transport.send(destination, datagram, silenceMs);
    }
  }

  #readPredictedSeats(): number[] {
    return listSeats(
      this.#abi.getOutput(
        "framelog_session_get_predicted_seats",
        this.#getHandle(),
      )[0],
    );
  }

  #replacePredictions(frame: number, inputs: SeatInput[]): void {
    const predictedSeats = this.#readPredictedSeats();
    for (const [seat, defaultInput] of inputs.entries()) {
      const input =
        predictedSeats.includes(seat) &&
        this.#predictInput?.(seat, frame, defaultInput);
      if (input) {
        this.#abi.callFunction(
          "framelog_session_set_predicted_input",
          this.#getHandle(),
          seat,
          input,
          input.length,
        );
      }
    }
  }

  #readCommands(): Command[] {
    const commands: Command[] = [];
    let words;
    while (
      (words = this.#abi.pollOutput(
        "framelog_session_get_command",
        this.#getHandle(),
        commands.length,
      ))
    ) {
      const [seat, pointer, byteCount] = words;
      commands.push({
        seat: seat === BACKEND_SEAT ? "backend" : seat,
        payload: this.#abi.copyBytes(pointer, byteCount),
      });
    }
    return commands;
  }

  #decodeInputs([
    ,
    ,
    ,
    lateSeats,
    absentSeats,
    leftSeats,
    pointer,
  ]: OutputWords): SeatInput[] {
    const { seatCount, inputBytes } = this.info;
    const inputs: SeatInput[] = [];
    for (let seat = 0; seat < seatCount; seat++) {
      const bit = 1 << seat;
      const reason =
        lateSeats & bit
          ? "late"
          : absentSeats & bit
            ? "absent"
            : leftSeats & bit
              ? "left"
              : undefined;
      inputs.push(
        reason ?? this.#abi.copyBytes(pointer + seat * inputBytes, inputBytes),
      );
    }
    return inputs;
  }
}

function listSeats(seatBits: number): number[] {
  const seats: number[] = [];
  for (let seat = 0; seat < MAX_SEAT_COUNT; seat++) {
    if ((seatBits >> seat) & 1) {
      seats.push(seat);
    }
  }
  return seats;
}

// One match: the game loop on a framelog session, and the measurements that the page shows.
import type {
  AdvanceReport,
  Failure,
  SeatInput,
  Session,
  SessionEvent,
  SessionRequest,
  SessionStats,
} from "framelog-client";
import type { Arena } from "./arena.js";
import type { Controls } from "./controls.js";

export const HISTORY_MS = 10_000;
/** No rollback is deeper than this, so it is the scale of the timeline and of the depth meter. */
export const PREDICTION_WINDOW_FRAMES = 30;
/** How long after a kill the page keeps measuring its effect, once frames are confirmed again. */
const FAILOVER_WINDOW_MS = 1000;
/** A received datagram can bring the session's deadline forward, so the loop never sleeps longer than this. */
const MAX_SLEEP_MS = 8;

export interface Sample {
  timeMs: number;
  predictedFrameCount: number;
  rollbackDepthFrames: number;
  isFrozen: boolean;
}

export interface Failover {
  timeMs: number;
  killedAddress: string;
  /** When the next leader was first heard. */
  takeoverTimeMs?: number;
  longestGapMs: number;
  freezeCount: number;
  missedCount: number;
}

export class Match {
  readonly arena: Arena;
  readonly samples: Sample[] = [];
  readonly failovers: Failover[] = [];
  stats: SessionStats;
  leaderAddress: string | undefined;
  failure: Failure | undefined;
  desyncFrame: number | undefined;
  /** The player's last input that a confirmed frame carried. */
  confirmedButtons = 0;
  confirmedFrameCount = 0;
  confirmedSlot = 0;
  freezeCount = 0;
  missedCount = 0;
  readonly #session: Session;
  readonly #controls: Controls;
  #lastConfirmationMs = 0;

  constructor(session: Session, arena: Arena, controls: Controls) {
    this.#session = session;
    this.arena = arena;
    this.#controls = controls;
    this.stats = session.getStats();
  }

  /** Runs the game loop until the session is over. */
  async play(): Promise<void> {
    while (!this.stats.isClosed) {
      await new Promise((resolve) =>
        setTimeout(
          resolve,
          Math.min(Math.ceil(this.stats.nextTickDelayMs), MAX_SLEEP_MS),
        ),
      );
      this.#session.addLocalInput(
        0,
        Uint8Array.of(this.#controls.getButtons()),
      );
      const report = this.#session.advance();
      for (const request of this.#session.pollRequests()) {
        this.#performRequest(request);
      }
      for (const event of this.#session.pollEvents()) {
        this.#handleEvent(event);
      }
      this.#recordReport(report);
      this.stats = this.#session.getStats();
    }
    this.#session.close();
  }

  leave(): void {
    if (!this.stats.isClosed) {
      this.#session.leave();
    }
  }

  /** Returns the depth in frames of the deepest rollback in the last `HISTORY_MS` of play. */
  getMaxRollbackDepth(): number {
    return Math.max(
      0,
      ...this.samples.map((sample) => sample.rollbackDepthFrames),
    );
  }

  recordKill(killedAddress: string): void {
    this.failovers.push({
      timeMs: performance.now(),
      killedAddress,
      longestGapMs: 0,
      freezeCount: 0,
      missedCount: 0,
    });
  }

  #findOpenFailover(): Failover | undefined {
    const failover = this.failovers.at(-1);
    return performance.now() <
      (failover?.takeoverTimeMs ?? Infinity) + FAILOVER_WINDOW_MS
      ? failover
      : undefined;
  }

  #performRequest(request: SessionRequest): void {
    switch (request.kind) {
      case "saveState":
        this.arena.saveState(request.slot);
        break;
      case "loadState":
        this.arena.loadState(request.slot);
        break;
      case "advanceFrame":
        this.arena.advanceFrame(request.inputs);
        break;
      case "confirmFrame":
        this.#recordConfirmation(
          request.frame,
          request.slot,
          request.inputs[0],
        );
        break;
      case "reportChecksum":
        this.#session.reportChecksum(
          request.frame,
          this.arena.computeHash(request.slot),
        );
        break;
    }
  }

  #handleEvent(event: SessionEvent): void {
    if (event.kind === "leaderChanged") {
      this.leaderAddress = event.address;
      const failover = this.#findOpenFailover();
      if (failover) {
        failover.takeoverTimeMs ??= performance.now();
      }
    } else if (event.kind === "desync") {
      this.desyncFrame = event.frame;
    } else if (event.kind === "failed") {
      this.failure = event.failure;
      console.warn(`the session failed: ${event.message}`);
    }
  }

  #recordConfirmation(frame: number, slot: number, input?: SeatInput): void {
    const isMissed = input === "late";
    if (input instanceof Uint8Array) {
      this.confirmedButtons = input[0] ?? 0;
    }
    const failover = this.#findOpenFailover();
    if (failover && frame > 0) {
      failover.longestGapMs = Math.max(
        failover.longestGapMs,
        performance.now() - this.#lastConfirmationMs,
      );
      failover.missedCount += Number(isMissed);
    }
    this.#lastConfirmationMs = performance.now();
    this.confirmedFrameCount = frame + 1;
    this.confirmedSlot = slot;
    this.missedCount += Number(isMissed);
  }

  #recordReport({
    frame,
    confirmedFrameCount,
    newFrameCount,
    rollbackDepthFrames,
    isFrozen,
  }: AdvanceReport): void {
    if (newFrameCount === 0 && rollbackDepthFrames === 0 && !isFrozen) {
      return;
    }
    const [timeMs, failover] = [performance.now(), this.#findOpenFailover()];
    if (newFrameCount > 0) {
      this.#controls.clearTaps();
    }
    this.freezeCount += Number(isFrozen);
    if (failover) {
      failover.freezeCount += Number(isFrozen);
    }
    this.samples.push({
      timeMs,
      predictedFrameCount: frame - confirmedFrameCount,
      rollbackDepthFrames,
      isFrozen,
    });
    this.samples.splice(
      0,
      this.samples.findIndex((sample) => sample.timeMs > timeMs - HISTORY_MS),
    );
  }
}

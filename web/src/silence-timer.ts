/** A longer interval between two datagrams counts as this much: the link was idle, or the page suspended. */
const MAX_STEP_MS = 1000;

/** Measures for how long datagrams have been sent without any being received. */
export class SilenceTimer {
  elapsedMs = 0;
  #lastSendTimeMs: number | undefined;

  recordSend(): void {
    const nowMs = performance.now();
    this.elapsedMs += Math.min(
      nowMs - (this.#lastSendTimeMs ?? nowMs),
      MAX_STEP_MS,
    );
    this.#lastSendTimeMs = nowMs;
  }

  reset(): void {
    [this.elapsedMs, this.#lastSendTimeMs] = [0, undefined];
  }
}

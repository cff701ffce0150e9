/** A smaller gain of the wall clock between two readings is drift or a correction. */
const MIN_SLEEP_MS = 500;

/**
 * A monotonic clock that also counts the time in which the device slept, so that a session can measure its absence.
 * `performance.now` stops during sleep on most systems, and the wall clock does not.
 */
export class SessionClock {
  #startTimeMs = performance.now();
  #wallOffsetMs = Date.now() - this.#startTimeMs;

  readElapsedMs(): number {
    const timeMs = performance.now();
    const wallOffsetMs = Date.now() - timeMs;
    const gainMs = wallOffsetMs - this.#wallOffsetMs;
    this.#wallOffsetMs = wallOffsetMs;
    if (gainMs >= MIN_SLEEP_MS) {
      this.#startTimeMs -= gainMs;
    }
    return timeMs - this.#startTimeMs;
  }
}

// The session's clock, on mocked time sources.
import assert from "node:assert/strict";
import { test } from "node:test";
import { WEB_DIRECTORY } from "./support.js";

const { SessionClock } = (await import(
  `${WEB_DIRECTORY}dist/session-clock.js`
)) as typeof import("../dist/session-clock.js");

void test("sleep advances the clock, and drift or a step back does not", (context) => {
  const time = { monotonicMs: 0, wallMs: 0 };
  context.mock.method(performance, "now", () => time.monotonicMs);
  context.mock.method(Date, "now", () => time.wallMs);
  const clock = new SessionClock();
  for (const [monotonicMs, wallMs, expectedMs] of [
    [5000, 5100, 5000],
    [5010, 30_110, 30_010],
    [5020, 10_000, 30_020],
    [5030, 10_010, 30_030],
  ] as const) {
    Object.assign(time, { monotonicMs, wallMs });
    assert.equal(clock.readElapsedMs(), expectedMs);
  }
});

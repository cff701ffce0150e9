// A session without a server, in Node.js.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { Framelog, type Session } from "framelog-client";
import { WEB_DIRECTORY } from "./support.js";

const framelog = await Framelog.load(
  await readFile(`${WEB_DIRECTORY}dist/framelog.wasm`),
);

/** Runs one `advance`, and returns the inputs and commands of its frames as text. */
function advanceSession(session: Session): string[] {
  session.advance();
  return [...session.pollRequests()].flatMap((request) =>
    request.kind === "confirmFrame"
      ? JSON.stringify([request.frame, request.inputs, request.commands])
      : [],
  );
}

await test("600 rendered frames give 600 steps around a pause, and the replay has them", (context) => {
  let timeMs = 0;
  context.mock.method(performance, "now", () => timeMs);
  context.mock.method(Date, "now", () => timeMs);
  const session = framelog.createLocal({
    seatCount: 2,
    tickHz: 60,
    inputBytes: 1,
    frameLimit: 600,
    features: ["commands"],
    metadata: "ring",
  });
  session.sendCommand(1, Uint8Array.of(7));
  const frames: string[] = [];
  for (let index = 0; index < 700; index++, timeMs += 1000 / 60) {
    const isPaused = index >= 100 && index < 200;
    session.setPaused(isPaused);
    session.addLocalInput(0, Uint8Array.of(index));
    const newFrames = advanceSession(session);
    assert.equal(newFrames.length, isPaused ? 0 : 1, `index=${index}`);
    frames.push(...newFrames);
  }
  assert.equal(session.getStats().state, "ended");
  assert.match(frames[0] ?? "", /"seat":1,"payload":{"0":7}/);
  const replay = framelog.openReplay(session.exportReplay());
  assert.deepEqual(
    frames.flatMap(() => advanceSession(replay)),
    frames,
  );
  assert.equal(replay.getMetadata(), "ring");
});

await test("an unknown feature is named", () => {
  const options = {
    seatCount: 2,
    tickHz: 60,
    inputBytes: 1,
    features: ["comands"],
  };
  assert.throws(
    () => framelog.createLocal(options),
    /"comands".*commands, ready_signal/,
  );
});

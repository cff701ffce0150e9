// A viewer of a live room's segments, and its seeks, in headless Chromium and from another origin.
import assert from "node:assert/strict";
import { test } from "node:test";
import { openBlankPage, startCluster, startDemo } from "./support.js";

/** Runs in the page. The game's state is the sum of its frames' numbers. Returns that at the end, and after each seek. */
async function watchRoom(url: string): Promise<number[]> {
  const { Framelog } = await import("framelog-client");
  const fetchSegment = async (index: number): Promise<Uint8Array> => {
    for (let attemptCount = 0; attemptCount < 60; attemptCount++) {
      const response = await fetch(`${url}${index}`);
      if (response.ok) {
        return new Uint8Array(await response.arrayBuffer());
      }
      await new Promise((resolve) => setTimeout(resolve, 1000));
    }
    throw new Error(`segment ${index} is not available`);
  };
  const session = (await Framelog.load()).openSegment(await fetchSegment(0));
  session.enableSnapshots();
  let state = 0;
  const advanceGame = (): void => {
    session.advance();
    for (const request of session.pollRequests()) {
      if (request.kind === "advanceFrame") {
        state += request.frame;
      } else if (request.kind === "serializeState") {
        session.supplySnapshot(
          request.frame,
          new TextEncoder().encode(String(state)),
        );
      } else if (request.kind === "restoreSnapshot") {
        state = Number(new TextDecoder().decode(request.state));
      }
    }
  };
  while (!session.getStats().isClosed) {
    const { frame, frameCount, nextSegmentIndex } = session.getReplayPosition();
    if (frame === frameCount && nextSegmentIndex !== undefined) {
      session.appendSegment(await fetchSegment(nextSegmentIndex));
    }
    advanceGame();
  }
  const seekFrame = (frame: number): number => {
    session.seek(frame);
    advanceGame();
    return state;
  };
  return [state, ...[130, 0, 250].map(seekFrame)];
}

await test("a page without a key follows a room by its segments, and seeks in them", async () => {
  const [demo, cluster] = await Promise.all([startDemo(7), startCluster()]);
  try {
    const page = await openBlankPage(demo);
    const room = await cluster.callApi<{ room_id: string }>("", {
      seat_count: 1,
      tick_hz: 60,
      input_bytes: 1,
      frame_limit: 300,
      join_timeout_ms: 3000,
    });
    const viewer = await cluster.callApi<{ segment_path: string }>(
      `/${room.room_id}/spectator-tokens`,
      { delay_ms: 500 },
    );
    assert.deepEqual(
      await page.evaluate(watchRoom, cluster.getApiUrl() + viewer.segment_path),
      [300, 130, 0, 250].map((frame) => Math.abs(frame * (frame - 1)) / 2),
    );
  } finally {
    await Promise.all([demo.stop(), cluster.stop()]);
  }
});

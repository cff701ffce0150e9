// Snapshots, a custom predictor, sparse saving and the catch-up budget, live in headless Chromium.
import assert from "node:assert/strict";
import { test } from "node:test";
import { openBlankPage, startCluster, startDemo } from "./support.js";

interface PlayerOptions {
  token: string;
  gatewayUrls: Record<string, string>;
  stopFrame: number;
}

interface PlayerResult {
  snapshotFrame?: number;
  hash: number;
  saveCount: number;
  simulatedFrameCount: number;
  /** Each distinct predicted seat with its input. */
  predictions: string[];
}

/** Runs in the page. */
async function playMatch(options: PlayerOptions): Promise<PlayerResult> {
  const { Framelog, GatewayTransport } = await import("framelog-client");
  const transport = new GatewayTransport({
    getGatewayUrl: (address) => options.gatewayUrls[address],
  });
  const session = (await Framelog.load()).connect(options.token, { transport });
  session.enableSnapshots();
  session.setSaveInterval(8);
  session.setCatchUpBudget(10);
  session.setInputPredictor(() => Uint8Array.of(255));
  const hashState = (bytes: Uint8Array): number =>
    bytes.reduce((hash, byte) => (hash * 31 + byte) >>> 0, 0);
  const result: PlayerResult = {
    hash: 0,
    saveCount: 0,
    simulatedFrameCount: 0,
    predictions: [],
  };
  const predictions = new Set<string>();
  const slots: Uint8Array[] = [];
  const readSlot = (slot: number): Uint8Array =>
    slots[slot] ?? new Uint8Array();
  let state: Uint8Array = new Uint8Array(65536);
  for (
    let frame = 0;
    frame < options.stopFrame && !session.getStats().isClosed;
  ) {
    await new Promise((resolve) => setTimeout(resolve, 16));
    session.addLocalInput(
      session.info.localSeats[0] ?? 0,
      Uint8Array.of(frame % 100),
    );
    frame = session.advance().frame;
    for (const request of session.pollRequests()) {
      if (request.kind === "saveState") {
        slots[request.slot] = state.slice();
        result.saveCount++;
      } else if (request.kind === "loadState") {
        state = readSlot(request.slot).slice();
      } else if (request.kind === "advanceFrame") {
        for (const [seat, input] of request.inputs.entries()) {
          const index = request.frame * 200 + seat;
          state[index] =
            (state[index] ?? 0) +
            (typeof input === "string" ? 1 : (input[0] ?? 0));
          if (request.predictedSeats.includes(seat)) {
            predictions.add(`${seat} ${input.toString()}`);
          }
        }
        result.simulatedFrameCount++;
      } else if (request.kind === "reportChecksum") {
        session.reportChecksum(
          request.frame,
          BigInt(hashState(readSlot(request.slot))),
        );
      } else if (request.kind === "serializeState") {
        session.supplySnapshot(request.frame, readSlot(request.slot));
      } else if (request.kind === "restoreSnapshot") {
        state = request.state;
        result.snapshotFrame = request.frame;
      }
    }
  }
  session.close();
  return { ...result, hash: hashState(state), predictions: [...predictions] };
}

await test("a reloaded page joins from a snapshot and agrees on the result", async () => {
  const [demo, cluster] = await Promise.all([startDemo(7), startCluster()]);
  try {
    const page = await openBlankPage(demo);
    const startPlayer = (
      token: string,
      stopFrame = Infinity,
    ): Promise<PlayerResult> =>
      page.evaluate(playMatch, {
        token,
        gatewayUrls: cluster.gatewayUrls,
        stopFrame,
      });
    const room = await cluster.callApi<{
      room_id: string;
      tokens: [string, string];
    }>("", {
      seat_count: 2,
      tick_hz: 60,
      input_bytes: 1,
      frame_limit: 300,
      features: ["snapshots"],
    });
    const roommate = startPlayer(room.tokens[0]);
    await startPlayer(room.tokens[1], 160);
    const reloaded = await startPlayer(room.tokens[1]);

    assert.equal(reloaded.snapshotFrame, 120);
    assert.equal(reloaded.hash, (await roommate).hash);
    assert.deepEqual(reloaded.predictions, ["0 255"]);
    assert.ok(reloaded.saveCount * 3 < reloaded.simulatedFrameCount);
    const result = await cluster.callApi<{ checksum_agreement: string }>(
      `/${room.room_id}/result`,
    );
    assert.equal(result.checksum_agreement, "agreed");
  } finally {
    await Promise.all([demo.stop(), cluster.stop()]);
  }
});

// Presses and the input delay, live in headless Chromium.
import assert from "node:assert/strict";
import { test } from "node:test";
import { openBlankPage, startDemo } from "./support.js";

interface PressResult {
  addedCount: number;
  confirmedCount: number;
  /** The input delay at the end of the automatic phase, and at the end of the match. */
  delayFrames: number[];
}

/** Runs in the page. It plays 75 frames at each render rate with an automatic delay, and then sets a fixed one. */
async function playWithPresses(): Promise<PressResult> {
  const { Framelog, GatewayTransport } = await import("framelog-client");
  const [servers, { token }] = (await Promise.all([
    (await fetch("/demo/servers")).json(),
    (await fetch("/demo/matches", { method: "POST" })).json(),
  ])) as [{ clientAddress: string; gatewayUrl: string }[], { token: string }];
  const transport = new GatewayTransport({
    getGatewayUrl: (address) =>
      servers.find((server) => server.clientAddress === address)?.gatewayUrl,
  });
  const session = (await Framelog.load()).connect(token, { transport });
  session.setPressMask(Uint8Array.of(4));
  session.setAutomaticInputDelay(0, 2);
  const result: PressResult = {
    addedCount: 0,
    confirmedCount: 0,
    delayFrames: [],
  };
  for (
    let frame = 0, stepCount = 0;
    !session.getStats().isClosed;
    stepCount++
  ) {
    const framesPerS = [10, 30, 58, 144][Math.floor(frame / 75)];
    await new Promise((resolve) =>
      setTimeout(resolve, 1000 / (framesPerS ?? 60)),
    );
    const isPressed =
      frame > 0 && framesPerS !== undefined && stepCount % 5 === 0;
    result.addedCount += Number(isPressed);
    session.addLocalInput(0, Uint8Array.of(isPressed ? 4 : 0));
    result.delayFrames[Number(framesPerS === undefined)] =
      session.getInputDelay();
    if (framesPerS === undefined) {
      session.setInputDelay(5);
    }
    frame = session.advance().frame;
    for (const request of session.pollRequests()) {
      if (request.kind === "confirmFrame") {
        result.confirmedCount += Number(request.inputs[0]?.[0] === 4);
      }
    }
  }
  return result;
}

await test("each press is confirmed once at any render rate, while the input delay changes", async (context) => {
  const demo = await startDemo(7);
  try {
    const result = await (await openBlankPage(demo)).evaluate(playWithPresses);
    context.diagnostic(JSON.stringify(result));
    assert.ok(result.addedCount > 10);
    assert.equal(result.confirmedCount, result.addedCount);
    const [automaticFrames, fixedFrames] = result.delayFrames;
    assert.ok(automaticFrames === 1 || automaticFrames === 2);
    assert.equal(fixedFrames, 5);
  } finally {
    await demo.stop();
  }
});

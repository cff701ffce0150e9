// A planted desync between two sessions in headless Chromium.
import assert from "node:assert/strict";
import { test } from "node:test";
import { openBlankPage, startCluster, startDemo } from "./support.js";

/** Runs in the page. Each game's state is a text, which names its seat from frame 20 on. Returns the dumps as text. */
async function playUntilDumps(room: {
  tokens: string[];
  gatewayUrls: Record<string, string>;
}): Promise<string[]> {
  const { Framelog, GatewayTransport } = await import("framelog-client");
  const framelog = await Framelog.load();
  const sessions = room.tokens.map((token) =>
    framelog.connect(token, {
      transport: new GatewayTransport({
        getGatewayUrl: (address) => room.gatewayUrls[address],
      }),
    }),
  );
  for (;;) {
    await new Promise(requestAnimationFrame);
    for (const [seat, session] of sessions.entries()) {
      session.advance();
      for (const { kind, frame } of session.pollRequests()) {
        if (kind === "reportChecksum") {
          const value = frame < 20 ? 9 : seat;
          session.reportChecksum(frame, BigInt(value));
          session.retainState(
            frame,
            new TextEncoder().encode(`<${frame}:${value}>`),
          );
        }
      }
    }
    const dumps = sessions.map((session) => session.createDesyncDump());
    if (dumps.every((dump) => dump !== undefined)) {
      return dumps.map((dump) => new TextDecoder().decode(dump));
    }
  }
}

await test(
  "each game's dump has the first differing state and the one before",
  { timeout: 60_000 },
  async () => {
    const [demo, cluster] = [await startDemo(60), await startCluster()];
    try {
      const { tokens } = await cluster.callApi<{ tokens: string[] }>("", {
        seat_count: 2,
        tick_hz: 60,
        input_bytes: 1,
      });
      const page = await openBlankPage(demo);
      const dumps = await page.evaluate(playUntilDumps, {
        tokens,
        gatewayUrls: cluster.gatewayUrls,
      });
      assert.deepEqual(
        dumps.map((dump) => dump.match(/<\d+:\d>/g)?.join()),
        ["<20:0>,<19:9>", "<20:1>,<19:9>"],
      );
    } finally {
      await cluster.stop();
      await demo.stop();
    }
  },
);

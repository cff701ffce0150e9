// Joins that fail, in headless Chromium.
import assert from "node:assert/strict";
import { test } from "node:test";
import { openBlankPage, startDemo } from "./support.js";

/** Runs in the page. Joins with a token of another cluster secret, and returns the failure. */
async function joinUntilFailure(hasGateways: boolean): Promise<string> {
  const { Framelog, GatewayTransport } = await import("framelog-client");
  const servers = (await (await fetch("/demo/servers")).json()) as {
    clientAddress: string;
    gatewayUrl: string;
  }[];
  const urls = new Map(
    servers.map((server) => [server.clientAddress, server.gatewayUrl]),
  );
  const response = await fetch("/demo/matches", { method: "POST" });
  const { token } = (await response.json()) as { token: string };
  // The fourth character is a part of the key id.
  const foreignToken =
    token.slice(0, 3) + (token[3] === "A" ? "B" : "A") + token.slice(4);
  const session = (await Framelog.load()).connect(foreignToken, {
    transport: new GatewayTransport({
      getGatewayUrl: (address) => (hasGateways ? urls.get(address) : undefined),
    }),
    pauseTimeoutMs: hasGateways ? 3000 : 1000,
  });
  for (;;) {
    await new Promise(requestAnimationFrame);
    session.advance();
    const [event] = session.pollEvents();
    if (event && event.kind !== "unreachable") {
      session.close();
      return event.kind === "failed" ? event.failure : event.kind;
    }
  }
}

await test("a failed join names its cause", async () => {
  const demo = await startDemo(60);
  try {
    const page = await openBlankPage(demo);
    assert.equal(await page.evaluate(joinUntilFailure, true), "unknownSecret");
    assert.equal(await page.evaluate(joinUntilFailure, false), "unreachable");
  } finally {
    await demo.stop();
  }
});

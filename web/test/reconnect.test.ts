// A browser that loses its network, in headless Chromium. OFFLINE_MS overrides for how long.
import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, type Socket, connect, createServer } from "node:net";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { openBlankPage, startDemo } from "./support.js";

/** Retries at 250 ms would make Chromium delay each WebSocket by 1 to 5 s after 5.5 s. */
const OFFLINE_MS = Number(process.env.OFFLINE_MS ?? 6000);
/** With three opened and three pending WebSockets, Chromium delays the next by at most 80 ms after so many failures. */
const MAX_FAILED_WEB_SOCKET_COUNT = 28;

interface Server {
  clientAddress: string;
  gatewayUrl: string;
}

/** Forwards TCP connections to the gateways, and resets them while it is offline. */
class Network {
  #isOnline = true;
  readonly #sockets: Socket[] = [];

  async createProxy({ clientAddress, gatewayUrl }: Server): Promise<Server> {
    const { hostname, port } = new URL(gatewayUrl);
    const listener = createServer((client) => {
      if (!this.#isOnline) {
        client.resetAndDestroy();
        return;
      }
      const gateway = connect(Number(port), hostname);
      for (const socket of [client, gateway]) {
        this.#sockets.push(socket.setNoDelay().on("error", () => undefined));
      }
      client.pipe(gateway).pipe(client);
    });
    await once(listener.unref().listen(0, "127.0.0.1"), "listening");
    const proxyPort = (listener.address() as AddressInfo).port;
    return { clientAddress, gatewayUrl: `http://127.0.0.1:${proxyPort}` };
  }

  async disconnectFor(durationMs: number): Promise<void> {
    this.#isOnline = false;
    this.#sockets.splice(0).forEach((socket) => socket.destroy());
    await setTimeout(durationMs);
    this.#isOnline = true;
  }
}

/** Runs in the page. Logs "playing" at frame 30, and returns "resumed" at frame 300, or the failure. */
async function playUntilResumed(servers: Server[]): Promise<string> {
  const { Framelog, GatewayTransport } = await import("framelog-client");
  const response = await fetch("/demo/matches", { method: "POST" });
  const { token } = (await response.json()) as { token: string };
  const transport = new GatewayTransport({
    getGatewayUrl: (address) =>
      servers.find((server) => server.clientAddress === address)?.gatewayUrl,
  });
  const session = (await Framelog.load()).connect(token, { transport });
  let isPlaying = false;
  for (;;) {
    await new Promise(requestAnimationFrame);
    const { confirmedFrameCount } = session.advance();
    Array.from(session.pollRequests());
    for (const event of session.pollEvents()) {
      if (event.kind === "failed") {
        return event.failure;
      }
    }
    if (confirmedFrameCount >= 300) {
      return "resumed";
    }
    if (confirmedFrameCount >= 30 && !isPlaying) {
      isPlaying = true;
      console.log("playing");
    }
  }
}

await test("an offline browser keeps its seat, and fails too few WebSockets to be throttled", async (context) => {
  const demo = await startDemo(60);
  try {
    const network = new Network();
    const servers = (await (
      await fetch(new URL("/demo/servers", demo.url))
    ).json()) as Server[];
    const proxies = await Promise.all(
      servers.map((server) => network.createProxy(server)),
    );
    const page = await openBlankPage(demo);
    const isPlaying = page.waitForEvent(
      "console",
      (message) => message.text() === "playing",
    );
    const outcome = page.evaluate(playUntilResumed, proxies);
    await isPlaying;
    let attemptCount = 0;
    page.on("websocket", () => attemptCount++);
    await network.disconnectFor(OFFLINE_MS);
    const [failedCount, onlineTimeMs] = [attemptCount, performance.now()];
    const result = await outcome;
    context.diagnostic(
      `${result} after ${Math.round(performance.now() - onlineTimeMs)} ms and ${failedCount} failed WebSockets`,
    );
    assert.equal(result, "resumed");
    assert.ok(failedCount <= MAX_FAILED_WEB_SOCKET_COUNT);
  } finally {
    await demo.stop();
  }
});

/** Runs in the page. Stops the loop for 3.5 s, and returns the number of datagrams sent in the last second of that. */
async function countDatagramsWithoutLoop(): Promise<number> {
  const { Framelog, GatewayTransport } = await import("framelog-client");
  const servers = (await (await fetch("/demo/servers")).json()) as Server[];
  const response = await fetch("/demo/matches", { method: "POST" });
  const { token } = (await response.json()) as { token: string };
  const transport = new GatewayTransport({
    getGatewayUrl: (address) =>
      servers.find((server) => server.clientAddress === address)?.gatewayUrl,
  });
  let sentCount = 0;
  const sendDatagram = transport.send.bind(transport);
  transport.send = (destination, datagram) => {
    sentCount++;
    sendDatagram(destination, datagram);
  };
  const session = (await Framelog.load()).connect(token, { transport });
  const playUntil = async (frameCount: number): Promise<void> => {
    for (let confirmedCount = 0; confirmedCount < frameCount;) {
      await new Promise(requestAnimationFrame);
      confirmedCount = session.advance().confirmedFrameCount;
      Array.from(session.pollRequests());
      if (session.getStats().isClosed) {
        throw new Error(`the session closed before frame ${frameCount}`);
      }
    }
  };
  await playUntil(30);
  await new Promise((resolve) => window.setTimeout(resolve, 2500));
  sentCount = 0;
  await new Promise((resolve) => window.setTimeout(resolve, 1000));
  const idleSentCount = sentCount;
  await playUntil(300);
  return idleSentCount;
}

await test("a page whose loop stops goes silent, so that its seat can expire, and plays on with the loop", async () => {
  const demo = await startDemo(60);
  try {
    const page = await openBlankPage(demo);
    assert.equal(await page.evaluate(countDatagramsWithoutLoop), 0);
  } finally {
    await demo.stop();
  }
});

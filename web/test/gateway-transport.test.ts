// GatewayTransport in Node.js, on virtual time and with fakes of the browser's network interfaces.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { GatewayTransport } from "framelog-client";

const ADDRESSES = [
  "192.0.2.1:7700",
  "192.0.2.2:7700",
  "192.0.2.3:7700",
] as const;
const [LEADER, SUCCESSOR] = ADDRESSES;
const STEP_MS = 50;
const SNAPSHOT_BURST_COUNT = 52;

/** A page with one transport, and gateways that echo each datagram in the next step. */
class FakePage {
  readonly transport = new GatewayTransport({
    getGatewayUrl: (address) => `http://${address}`,
  });
  readonly unreachableHosts = new Set<string>();
  readonly silentHosts = new Set<string>();
  hasWebTransport = false;
  /** Each WebTransport session passes this many datagrams, and drops the rest. */
  maxSessionDatagramCount = Infinity;
  webTransportCount = 0;
  blocksProbes = false;
  delaysWebSockets = false;
  /** A probe of an unreachable host fails at once. */
  refusesProbes = false;
  probeDurationMs = 0;
  /** A WebSocket takes three of these to open. */
  roundTripMs = 0;
  webSocketCount = 0;
  /** Like Firefox, delays a WebSocket by 1.5 times more for each refused one with its host and path. */
  hasFailureBackoff = false;
  readonly failures = new Map<string, { timeMs: number; delayMs: number }>();
  readonly attempts: { timeMs: number; hasOpened: boolean }[] = [];
  /** The datagrams that have reached a gateway on a connection. */
  deliveredCount = 0;
  /** The queries of the probes that have reached a gateway. */
  readonly probeQueries: string[] = [];
  #timeMs = 0;
  readonly #context: TestContext;

  constructor(context: TestContext) {
    this.#context = context;
    context.mock.timers.enable({ apis: ["setTimeout"] });
    context.mock.method(performance, "now", () => this.#timeMs);
    context.mock.method(
      globalThis,
      "fetch",
      (url: URL, { signal }: { signal: AbortSignal }) =>
        this.#answerProbe(url, signal),
    );
    Object.assign(globalThis, {
      WebSocket: createWebSocketClass(this),
      WebTransport: createWebTransportClass(this),
    });
  }

  /** Sends a datagram to each of `addresses` in every step. */
  async runSteps(
    durationMs: number,
    addresses: readonly string[] = ADDRESSES,
  ): Promise<void> {
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
      addresses.forEach((address) =>
        this.transport.send(address, Uint8Array.of(1, 254)),
      );
      this.#timeMs += STEP_MS;
      this.#context.mock.timers.tick(STEP_MS);
      await setImmediate();
    }
  }

  async dropPacketsFor(durationMs: number): Promise<void> {
    ADDRESSES.forEach((address) => this.unreachableHosts.add(address));
    await this.runSteps(durationMs);
    this.unreachableHosts.clear();
  }

  countOpenRoutes(): number {
    return ADDRESSES.filter((address) => this.transport.getProtocol(address))
      .length;
  }

  #answerProbe(url: URL, signal: AbortSignal): Promise<Response> {
    return new Promise((resolve, reject) => {
      signal.onabort = () => reject(new Error("aborted"));
      if (!this.blocksProbes && !this.unreachableHosts.has(url.host)) {
        this.probeQueries.push(url.search);
        setTimeout(() => resolve(new Response()), this.probeDurationMs);
      } else if (this.refusesProbes) {
        reject(new Error("refused"));
      }
    });
  }
}

function createWebSocketClass(page: FakePage): unknown {
  return class FakeWebSocket {
    static readonly CONNECTING = 0;
    static readonly OPEN = 1;
    static readonly CLOSED = 3;
    readyState = FakeWebSocket.CONNECTING;
    bufferedAmount = 0;
    onopen?: () => void;
    onmessage?: (event: { data: unknown }) => void;
    readonly #host: string;

    constructor(url: string) {
      this.#host = new URL(url).host;
      page.webSocketCount++;
      const attempt = { timeMs: performance.now(), hasOpened: false };
      page.attempts.push(attempt);
      const { pathname } = new URL(url);
      const failure = page.failures.get(this.#host + pathname);
      const delayMs = failure
        ? Math.max(0, failure.timeMs + failure.delayMs - attempt.timeMs)
        : 0;
      if (page.unreachableHosts.has(this.#host) && page.hasFailureBackoff) {
        page.failures.set(this.#host + pathname, {
          timeMs: attempt.timeMs,
          delayMs: Math.min(60_000, 1.5 * (failure?.delayMs ?? 200)),
        });
      }
      if (!page.unreachableHosts.has(this.#host) && !page.delaysWebSockets) {
        setTimeout(
          () => {
            if (this.readyState === FakeWebSocket.CLOSED) {
              return;
            }
            this.readyState = FakeWebSocket.OPEN;
            attempt.hasOpened = true;
            this.onopen?.();
            if (page.hasWebTransport) {
              this.onmessage?.({ data: "" });
            }
          },
          delayMs + 3 * page.roundTripMs,
        );
      }
    }

    send(datagram: Uint8Array): void {
      this.bufferedAmount += datagram.length;
      setTimeout(() => {
        this.bufferedAmount -= datagram.length;
        if (
          !page.unreachableHosts.has(this.#host) &&
          !page.silentHosts.has(this.#host)
        ) {
          page.deliveredCount++;
          this.onmessage?.({ data: datagram.buffer });
        }
      }, page.roundTripMs);
    }

    close(): void {
      this.readyState = FakeWebSocket.CLOSED;
    }
  };
}

/** As in Chromium, `close` discards the datagrams that are not yet sent. */
function createWebTransportClass(page: FakePage): unknown {
  return class FakeWebTransport {
    #isClosed = false;
    readonly ready = Promise.resolve();
    readonly closed = new Promise(() => undefined);
    readonly incomingUnidirectionalStreams = new ReadableStream();
    #datagramCount = 0;
    readonly #replies = new TransformStream<Uint8Array, Uint8Array>();
    readonly #replyWriter = this.#replies.writable.getWriter();
    readonly datagrams = {
      maxDatagramSize: 1200,
      readable: this.#replies.readable,
      writable: new WritableStream<Uint8Array>({
        write: (datagram) =>
          void setTimeout(() => this.#echoDatagram(datagram), 0),
      }),
    };

    constructor() {
      page.webTransportCount++;
    }

    #echoDatagram(datagram: Uint8Array): void {
      if (
        !this.#isClosed &&
        this.#datagramCount++ < page.maxSessionDatagramCount
      ) {
        page.deliveredCount++;
        void this.#replyWriter.write(datagram);
      }
    }

    close(): void {
      this.#isClosed = true;
    }
  };
}

async function connectPage(
  context: TestContext,
  options: Partial<FakePage> = {},
): Promise<FakePage> {
  const page = Object.assign(new FakePage(context), options);
  // WebTransport takes a second to replace the WebSocket.
  await page.runSteps(page.hasWebTransport ? 1500 : 500);
  await page.runSteps(200, []);
  assert.equal(page.countOpenRoutes(), 3);
  [page.webSocketCount, page.deliveredCount] = [0, 0];
  return page;
}

for (const deadCount of [0, 1]) {
  await test(`an outage after five minutes with ${deadCount} dead servers does not make Chromium delay WebSockets`, async (context) => {
    const page = await connectPage(context);
    ADDRESSES.slice(0, deadCount).forEach((address) =>
      page.unreachableHosts.add(address),
    );
    await page.runSteps(300_000);
    await page.dropPacketsFor(19_000);
    for (const periodMs of [120_000, 240_000]) {
      const attempts = page.attempts.filter(
        ({ timeMs }) => timeMs > performance.now() - periodMs,
      );
      const openedCount = attempts.filter(({ hasOpened }) => hasOpened).length;
      const failureRatio = (attempts.length - openedCount) / (openedCount + 1);
      // With three pending WebSockets, the delay is then at most 160 ms.
      assert.ok(failureRatio <= 8, `failureRatio=${failureRatio}`);
    }
    await page.runSteps(450);
    assert.equal(page.countOpenRoutes(), 3);
  });
}

await test("a page returns although its probes wait on sockets in SYN backoff", async (context) => {
  for (let outageMs = 12_000; outageMs < 15_000; outageMs += 250) {
    const page = await connectPage(context);
    page.blocksProbes = true;
    await page.dropPacketsFor(outageMs);
    // The fake does not repeat a SYN, so only a new WebSocket opens.
    await page.runSteps(2000);
    assert.ok(page.countOpenRoutes() > 0, `outageMs=${outageMs}`);
    context.mock.reset();
  }
});

await test("a datagram arrives after an outage although WebSockets are delayed", async (context) => {
  for (const outageMs of [1000, 19_000]) {
    const page = await connectPage(context);
    await page.dropPacketsFor(outageMs);
    ADDRESSES.forEach((address) => page.silentHosts.add(address));
    [page.delaysWebSockets, page.probeQueries.length] = [true, 0];
    await page.runSteps(250);
    assert.deepEqual(page.probeQueries, Array(3).fill("?datagram=01fe"));
    context.mock.reset();
  }
});

await test("a page returns if its probes have become slow", async (context) => {
  const page = await connectPage(context);
  await page.dropPacketsFor(5000);
  page.probeDurationMs = 1500;
  await page.runSteps(5000);
  assert.equal(page.countOpenRoutes(), 3);
});

await test("a page joins and returns at a round trip of up to 1.5 s", async (context) => {
  for (const roundTripMs of [600, 800, 1100, 1500]) {
    const page = Object.assign(new FakePage(context), {
      roundTripMs,
      probeDurationMs: 3 * roundTripMs,
    });
    for (const outageMs of [0, 10_000]) {
      await page.dropPacketsFor(outageMs);
      await page.runSteps(6000 + 8 * roundTripMs);
      const sources = new Set<string>();
      page.transport.onDatagram = (source) => void sources.add(source);
      await page.runSteps(200);
      assert.equal(sources.size, 3, `roundTripMs=${roundTripMs}`);
    }
    context.mock.reset();
  }
});

await test("few WebSockets fail while probes are refused, because Firefox backs off after each", async (context) => {
  const page = await connectPage(context, { refusesProbes: true });
  await page.dropPacketsFor(47_000);
  assert.ok(
    page.webSocketCount <= 3 * 5,
    `webSocketCount=${page.webSocketCount}`,
  );
  await page.runSteps(450);
  assert.equal(page.countOpenRoutes(), 3);
});

await test("Firefox's backoff does not delay the return from a long outage", async (context) => {
  for (const outageMs of [45_000, 115_000, 300_000]) {
    const page = await connectPage(context, {
      refusesProbes: true,
      hasFailureBackoff: true,
    });
    await page.dropPacketsFor(outageMs);
    await page.runSteps(1000);
    assert.equal(page.countOpenRoutes(), 3, `outageMs=${outageMs}`);
    context.mock.reset();
  }
});

await test("a page whose probes are blocked returns within 3 s", async (context) => {
  const page = await connectPage(context, { blocksProbes: true });
  await page.dropPacketsFor(10_000);
  await page.runSteps(3300);
  assert.equal(page.countOpenRoutes(), 3);
});

await test("the successor's connection survives a lost keepalive", async (context) => {
  const page = await connectPage(context);
  page.silentHosts.add(SUCCESSOR);
  page.probeQueries.length = 0;
  await page.runSteps(3750);
  assert.deepEqual(
    [page.countOpenRoutes(), page.webSocketCount, page.probeQueries],
    [3, 0, []],
  );
});

for (const hasWebTransport of [false, true]) {
  const protocol = hasWebTransport ? "WebTransport" : "WebSocket";

  await test(`${protocol} delivers a burst of snapshot chunks`, async (context) => {
    const page = await connectPage(context, { hasWebTransport });
    assert.equal(page.transport.getProtocol(LEADER), protocol);
    for (let index = 0; index < SNAPSHOT_BURST_COUNT; index++) {
      page.transport.send(LEADER, new Uint8Array(1200));
    }
    await page.runSteps(200, []);
    assert.equal(page.deliveredCount, SNAPSHOT_BURST_COUNT);
  });

  await test(`${protocol} delivers a datagram that is sent just before close`, async (context) => {
    const page = await connectPage(context, { hasWebTransport });
    page.transport.send(LEADER, Uint8Array.of(1));
    page.transport.close();
    await page.runSteps(500, []);
    assert.equal(page.deliveredCount, 1);
  });
}

/** Sends to the leader for `durationMs`, and returns each interval of over two steps without an answer. */
async function measureGaps(
  page: FakePage,
  durationMs: number,
): Promise<number[]> {
  const answerTimesMs = [performance.now()];
  page.transport.onDatagram = () => void answerTimesMs.push(performance.now());
  await page.runSteps(durationMs, [LEADER]);
  return answerTimesMs
    .map(
      (timeMs, index) =>
        (answerTimesMs[index + 1] ?? performance.now()) - timeMs,
    )
    .filter((gapMs) => gapMs > 2 * STEP_MS);
}

await test("a block of UDP in a match stalls for at most 300 ms, and WebTransport returns after it", async (context) => {
  const page = await connectPage(context, { hasWebTransport: true });
  page.maxSessionDatagramCount = 0;
  const gapsMs = await measureGaps(page, 20_000);
  assert.ok(
    gapsMs.length === 1 && Math.max(...gapsMs) <= 300,
    `gapsMs=${gapsMs.join()}`,
  );
  assert.equal(page.transport.getProtocol(LEADER), "WebSocket");
  page.maxSessionDatagramCount = Infinity;
  assert.deepEqual(await measureGaps(page, 20_000), []);
  assert.equal(page.transport.getProtocol(LEADER), "WebTransport");
});

for (const maxSessionDatagramCount of [0, 10, 100]) {
  await test(`WebTransport that passes ${maxSessionDatagramCount} datagrams is retried less and less often`, async (context) => {
    const page = Object.assign(new FakePage(context), {
      hasWebTransport: true,
      maxSessionDatagramCount,
    });
    const gapsMs = await measureGaps(page, 300_000);
    assert.ok(
      page.webTransportCount <= 4,
      `webTransportCount=${page.webTransportCount}`,
    );
    assert.ok(
      gapsMs.length <= page.webTransportCount && Math.max(...gapsMs) <= 300,
      `gapsMs=${gapsMs.join()}`,
    );
  });
}

await test("a route with only keepalives keeps WebTransport until many answers in a row have come on the WebSocket", async (context) => {
  const page = Object.assign(new FakePage(context), {
    hasWebTransport: true,
    maxSessionDatagramCount: 0,
  });
  const sendKeepalives = async (count: number): Promise<void> => {
    for (let index = 0; index < count; index++) {
      await page.runSteps(STEP_MS, [SUCCESSOR]);
      await page.runSteps(3000, []);
    }
  };
  await page.runSteps(500, [SUCCESSOR]);
  await sendKeepalives(8);
  assert.equal(page.transport.getProtocol(SUCCESSOR), "WebTransport");
  await sendKeepalives(8);
  assert.equal(page.transport.getProtocol(SUCCESSOR), "WebSocket");
});

await test("the WebSocket beside WebTransport carries a few datagrams, so that the gateway keeps it", async (context) => {
  const page = await connectPage(context, { hasWebTransport: true });
  await page.runSteps(25_000, [LEADER]);
  const copyCount = page.deliveredCount - 25_000 / STEP_MS;
  assert.ok(copyCount >= 2 && copyCount <= 6, `copyCount=${copyCount}`);
});

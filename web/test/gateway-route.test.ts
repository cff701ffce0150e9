// A route to a gateway, on mocked time, WebSocket and WebTransport.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { WEB_DIRECTORY } from "./support.js";

const { GatewayRoute, NetworkState } = (await import(
  `${WEB_DIRECTORY}dist/gateway-route.js`
)) as typeof import("../dist/gateway-route.js");

class MockWebSocket {
  static readonly CONNECTING = 0;
  static readonly OPEN = 1;
  static readonly CLOSED = 3;
  static instances: MockWebSocket[] = [];
  readyState: number = MockWebSocket.CONNECTING;
  onmessage?: (event: { data: string | ArrayBuffer }) => void;

  constructor() {
    MockWebSocket.instances.push(this);
  }

  close(): void {
    this.readyState = MockWebSocket.CLOSED;
  }
}

/** Reads stay pending after `closed` settles, as one of the two does in Firefox. */
class MockWebTransport {
  static closed: Promise<void>;
  readonly closed = MockWebTransport.closed;
  readonly ready = Promise.resolve();
  readonly incomingUnidirectionalStreams = new ReadableStream();
  readonly datagrams = {
    readable: new ReadableStream(),
    writable: new WritableStream(),
  };
  readonly close = (): void => undefined;
}

Object.assign(globalThis, {
  WebSocket: MockWebSocket,
  WebTransport: MockWebTransport,
});

/** Returns a route and its open WebSocket. */
function openRoute(
  context: TestContext,
  network = new NetworkState(),
): { route: InstanceType<typeof GatewayRoute>; socket: MockWebSocket } {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  MockWebSocket.instances = [];
  network.hasAnsweredProbe = true;
  const route = new GatewayRoute(
    network,
    () => new URL("http://gateway.invalid"),
    () => undefined,
  );
  route.send(new Uint8Array(1));
  const [socket] = MockWebSocket.instances;
  assert.ok(socket);
  socket.readyState = MockWebSocket.OPEN;
  return { route, socket };
}

for (const outcome of ["resolves", "rejects"] as const) {
  void test(`the route returns to its WebSocket when session.closed ${outcome} and reads stay pending`, async (context) => {
    let endSession: (() => void) | undefined;
    MockWebTransport.closed = new Promise((resolves, rejects) => {
      endSession = { resolves, rejects }[outcome];
    });
    const { route, socket } = openRoute(context);
    socket.onmessage?.({ data: "" });
    await setImmediate();
    assert.equal(route.getProtocol(), "WebTransport");
    endSession?.();
    await setImmediate();
    assert.equal(route.getProtocol(), "WebSocket");
  });
}

void test("a spare WebSocket that does not open is closed after 3 s", (context) => {
  const network = new NetworkState();
  network.spareWebSocketTimeMs = -Infinity;
  const { route, socket } = openRoute(context, network);
  socket.onmessage?.({ data: new ArrayBuffer(1) });
  const spareSocket = MockWebSocket.instances[1];
  context.mock.timers.tick(2999);
  assert.equal(spareSocket?.readyState, MockWebSocket.CONNECTING);
  context.mock.timers.tick(1);
  assert.equal(spareSocket.readyState, MockWebSocket.CLOSED);
  assert.equal(route.getProtocol(), "WebSocket");
});

import { openWebSocket } from "./gateway-connection.js";
import { WebTransportPath } from "./web-transport-path.js";

// The format of crates/protocol/src/ping.rs.
const PING_KIND = 10;
const PONG_KIND = 11;
const PING_BYTES = 32;
const PING_COUNT = 20;
const PING_INTERVAL_MS = 15;
const ANSWER_TIMEOUT_MS = 600;
const OPEN_TIMEOUT_MS = 3000;
/** The QUIC handshake takes fewer round trips than the WebSocket's, so it gets that one's time and this, for a lost packet. */
const QUIC_MARGIN_MS = 1500;

/** The path to one region. */
export interface RegionReport {
  /** The median round trip, or undefined if no ping was answered. */
  rttMs: number | undefined;
  /** The share of the 20 pings that were lost. It is mostly 0 without UDP, because TCP repeats them. */
  lossPercent: number;
  /** WebTransport was answered. Otherwise the figures are those of WebSocket. */
  isUdpWorking: boolean;
}

function resolveAfter(delayMs: number): Promise<undefined> {
  return new Promise((resolve) =>
    setTimeout(() => resolve(undefined), delayMs),
  );
}

/** The pings on one protocol. */
class PingSeries {
  readonly #sendTimesMs: number[] = [];
  readonly #roundTripsMs = new Map<number, number>();
  #finish: (() => void) | undefined;

  handlePong([kind, index = 0]: Uint8Array): void {
    const sendTimeMs = this.#sendTimesMs[index];
    if (
      kind === PONG_KIND &&
      sendTimeMs !== undefined &&
      !this.#roundTripsMs.has(index)
    ) {
      this.#roundTripsMs.set(index, performance.now() - sendTimeMs);
    }
    if (this.#roundTripsMs.size === PING_COUNT) {
      this.#finish?.();
    }
  }

  async measurePath(
    send: (ping: Uint8Array<ArrayBuffer>) => void,
  ): Promise<Omit<RegionReport, "isUdpWorking">> {
    const completion = new Promise<void>((resolve) => (this.#finish = resolve));
    for (let index = 0; index < PING_COUNT; index++) {
      const ping = new Uint8Array(PING_BYTES);
      ping.set([PING_KIND, index]);
      this.#sendTimesMs.push(performance.now());
      send(ping);
      await resolveAfter(PING_INTERVAL_MS);
    }
    await Promise.race([completion, resolveAfter(ANSWER_TIMEOUT_MS)]);
    const sorted = [...this.#roundTripsMs.values()].sort((a, b) => a - b);
    return {
      rttMs: sorted[sorted.length >> 1],
      lossPercent: (100 * (PING_COUNT - sorted.length)) / PING_COUNT,
    };
  }
}

async function probeWebTransport(
  url: URL,
  certificateHash: string,
  timeoutMs: number,
): Promise<RegionReport | undefined> {
  const opening = WebTransportPath.open(url, certificateHash).catch(
    () => undefined,
  );
  const path = await Promise.race([opening, resolveAfter(timeoutMs)]);
  const series = new PingSeries();
  void path?.receiveDatagrams((datagram) => series.handlePong(datagram));
  const report =
    path && (await series.measurePath((ping) => void path.sendDatagram(ping)));
  void opening.then((opened) => opened?.close());
  return report?.rttMs === undefined
    ? undefined
    : { ...report, isUdpWorking: true };
}

/**
 * Pings a server through its gateway, without a room or a token. `gatewayUrl` is as for `GatewayTransport`, and
 * `clientPort` is that server's UDP port for players. Probe all regions at once with `Promise.all`.
 */
export async function probeRegion(
  gatewayUrl: string,
  clientPort: number,
): Promise<RegionReport> {
  const url = new URL(`/v1/datagrams/${clientPort}`, gatewayUrl);
  const [socket, series, startTimeMs] = [
    openWebSocket(url),
    new PingSeries(),
    performance.now(),
  ];
  socket.binaryType = "arraybuffer";
  const firstMessage = new Promise<string | undefined>((resolve) => {
    socket.onclose = () => resolve(undefined);
    socket.onmessage = ({ data }: MessageEvent<string | ArrayBuffer>) =>
      typeof data === "string"
        ? resolve(data)
        : series.handlePong(new Uint8Array(data));
  });
  try {
    const certificateHash = await Promise.race([
      firstMessage,
      resolveAfter(OPEN_TIMEOUT_MS),
    ]);
    if (certificateHash === undefined) {
      return { rttMs: undefined, lossPercent: 100, isUdpWorking: false };
    }
    const [socketReport, udpReport] = await Promise.all([
      series.measurePath((ping) => socket.send(ping)),
      probeWebTransport(
        url,
        certificateHash,
        performance.now() - startTimeMs + QUIC_MARGIN_MS,
      ),
    ]);
    return udpReport ?? { ...socketReport, isUdpWorking: false };
  } finally {
    socket.close();
  }
}

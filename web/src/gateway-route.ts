import {
  GatewayConnection,
  type GatewayProtocol,
} from "./gateway-connection.js";

/** A connection that has ended is replaced, or its gateway probed, at most this often. */
const RETRY_INTERVAL_MS = 250;
const PROBE_TIMEOUT_MS = 1000;
/** A WebSocket is tried this often without an answered probe, which a proxy or the page's policy may block. */
const UNPROBED_RETRY_INTERVAL_MS = 3000;

/**
 * The connection to one client port of one server, replaced whenever it ends.
 *
 * After repeated failures, browsers delay each new WebSocket by seconds, which could cost a player the seat. So once a
 * WebSocket has failed, HTTP requests probe the gateway, and their first answer starts the next one.
 */
export class GatewayRoute {
  readonly #getUrl: () => URL | undefined;
  readonly #onDatagram: (datagram: Uint8Array) => void;
  #connection: GatewayConnection | undefined;
  #retryTimeMs = -Infinity;
  /** A probe has been answered since the latest connection was started. */
  #isProbeAnswered = false;
  /** The latest connection was started for an answered probe. */
  #followsProbe = false;

  constructor(
    getUrl: () => URL | undefined,
    onDatagram: (datagram: Uint8Array) => void,
  ) {
    this.#getUrl = getUrl;
    this.#onDatagram = onDatagram;
  }

  send(datagram: Uint8Array<ArrayBuffer>): void {
    if (
      this.getProtocol() === undefined &&
      performance.now() - this.#retryTimeMs >= RETRY_INTERVAL_MS
    ) {
      this.#retry();
    }
    this.#connection?.send(datagram);
  }

  getProtocol(): GatewayProtocol | undefined {
    return this.#connection?.getProtocol();
  }

  close(): void {
    this.#connection?.close();
  }

  #retry(): void {
    const [url, previous, nowMs] = [
      this.#getUrl(),
      this.#connection,
      performance.now(),
    ];
    this.#retryTimeMs = nowMs;
    if (url === undefined) {
      return;
    }
    if (
      previous &&
      !previous.hasOpened &&
      !this.#isProbeAnswered &&
      nowMs - previous.startTimeMs < UNPROBED_RETRY_INTERVAL_MS
    ) {
      // If a WebSocket is slow or fails although its probe was answered, more probes would only repeat that.
      if (!this.#followsProbe) {
        void this.#probeGateway(url, previous);
      }
      return;
    }
    previous?.close();
    [this.#followsProbe, this.#isProbeAnswered] = [
      this.#isProbeAnswered,
      false,
    ];
    this.#connection = new GatewayConnection(url, this.#onDatagram);
  }

  async #probeGateway(url: URL, connection: GatewayConnection): Promise<void> {
    const response = await fetch(url, {
      method: "HEAD",
      cache: "no-store",
      signal: AbortSignal.timeout(PROBE_TIMEOUT_MS),
    }).catch(() => undefined);
    if (response?.ok && connection === this.#connection) {
      [this.#isProbeAnswered, this.#retryTimeMs] = [true, -Infinity];
    }
  }
}

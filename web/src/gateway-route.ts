import {
  GatewayConnection,
  type GatewayProtocol,
  openWebSocket,
} from "./gateway-connection.js";
import { SilenceTimer } from "./silence-timer.js";
import { WebTransportBackoff } from "./web-transport-path.js";

/** A connection that has ended is replaced, or its gateway probed, at most this often. */
const RETRY_INTERVAL_MS = 250;
/** Browsers open at most six connections to a host, so only one probe at a time gets the long timeout. */
const PROBE_TIMEOUT_MS = 1000;
/** A gateway gives a handshake no longer. */
const LONG_PROBE_TIMEOUT_MS = 5000;
/** A WebSocket that does not open is repeated this often without an answered probe. */
const UNPROBED_RETRY_INTERVAL_MS = 3000;
/** It is repeated only this often while other servers answer and probes are known to work. */
const FALLBACK_RETRY_INTERVAL_MS = 10_000;
/** Separates the routes' attempts in an outage, so that their SYNs, which TCP repeats after whole seconds, interleave. */
const ATTEMPT_SPACING_MS = 650;
/**
 * Chromium delays a WebSocket by up to 5 s once 16 have failed for each that opened in the last two to four minutes.
 * Opening a spare one this often keeps the attempts of an outage far below that ratio.
 */
const SPARE_WEB_SOCKET_INTERVAL_MS = 30_000;
/** Browsers allow one connecting WebSocket for each endpoint, so a spare one must end before an outage's first attempt. */
const SPARE_WEB_SOCKET_TIMEOUT_MS = 3000;
/** After this much silence of all servers, the page's network is presumed to be down. */
const OFFLINE_TIMEOUT_MS = 500;
/** The successor answers only a keepalive, every 3 s, and a lost one is repeated. */
const REPLY_TIMEOUT_MS = 5000;
const OFFLINE_REPLY_TIMEOUT_MS = 3000;

/** What the routes of one transport know about the page's network. */
export class NetworkState {
  readonly silenceTimer = new SilenceTimer();
  /** Neither a proxy nor the page's policy blocks probes. */
  hasAnsweredProbe = false;
  attemptTimeMs = -Infinity;
  spareWebSocketTimeMs = performance.now();

  isOffline(): boolean {
    return this.silenceTimer.elapsedMs >= OFFLINE_TIMEOUT_MS;
  }
}

/**
 * The connection to one client port of one server, replaced whenever it ends.
 *
 * Failed WebSockets make browsers delay later ones by seconds, which could cost a player the seat. So WebSockets are
 * repeated slowly, and HTTP requests probe an unreachable gateway in between. While the page is offline, each probe
 * carries a datagram, so that the first one to arrive restarts the reconnect window. Probes alone do not suffice: if
 * packets are dropped, Chromium queues them on six sockets in SYN backoff, and only a WebSocket gets a new socket.
 */
export class GatewayRoute {
  readonly #network: NetworkState;
  readonly #getUrl: () => URL | undefined;
  readonly #onDatagram: (datagram: Uint8Array) => void;
  readonly #backoff = new WebTransportBackoff();
  #connection: GatewayConnection | undefined;
  #retryTimeMs = -Infinity;
  /** A probe has been answered since the latest connection was started, and that connection has not been open since. */
  #isProbeAnswered = false;
  /** The latest connection was started for an answered probe. */
  #followsProbe = false;
  #wasStartedOffline = false;
  /** The latest probe failed before its timeout, so no socket is in SYN backoff. */
  #wasProbeRefused = false;
  #probeDurationMs = 0;
  /** The time that the latest connection has to open. It needs as many round trips as the probe before it. */
  #openTimeoutMs = UNPROBED_RETRY_INTERVAL_MS;
  /** The timeout in milliseconds of each pending probe. */
  readonly #probeTimeouts = new Map<AbortController, number>();

  constructor(
    network: NetworkState,
    getUrl: () => URL | undefined,
    onDatagram: (datagram: Uint8Array) => void,
  ) {
    this.#network = network;
    this.#getUrl = getUrl;
    this.#onDatagram = onDatagram;
  }

  send(datagram: Uint8Array<ArrayBuffer>, silenceMs?: number): void {
    this.#network.silenceTimer.recordSend();
    const isOffline = this.#network.isOffline();
    this.#connection?.closeIfSilent(
      Math.max(
        isOffline ? OFFLINE_REPLY_TIMEOUT_MS : REPLY_TIMEOUT_MS,
        this.#getRetryIntervalMs(),
      ),
    );
    const isOpen = this.getProtocol() !== undefined;
    this.#isProbeAnswered &&= !isOpen;
    const isRetryDue =
      performance.now() - this.#retryTimeMs >= RETRY_INTERVAL_MS;
    // The spacing of attempts must not be rounded up to the interval of probes.
    if (
      isOffline ? isRetryDue || this.#isAttemptDue() : isRetryDue && !isOpen
    ) {
      this.#retry(datagram);
    }
    this.#connection?.send(datagram, silenceMs);
  }

  getProtocol(): GatewayProtocol | undefined {
    return this.#connection?.getProtocol();
  }

  close(): void {
    this.#probeTimeouts.forEach((_, controller) => controller.abort());
    this.#connection?.closeAfterFlush();
  }

  #retry(datagram: Uint8Array): void {
    this.#retryTimeMs = performance.now();
    const url = this.#getUrl();
    if (url === undefined) {
      return;
    }
    if (this.#isConnectionDue()) {
      this.#startConnection(url);
    } else if (this.#network.isOffline()) {
      const digits = Array.from(datagram, (byte) =>
        byte.toString(16).padStart(2, "0"),
      );
      void this.#probeGateway(new URL(`?datagram=${digits.join("")}`, url));
    } else if (!this.#isProbeAnswered) {
      void this.#probeGateway(url);
    }
  }

  #getRetryIntervalMs(): number {
    return this.#connection?.hasOpened
      ? UNPROBED_RETRY_INTERVAL_MS
      : this.#openTimeoutMs;
  }

  #isConnectionDue(): boolean {
    const [previous, nowMs] = [this.#connection, performance.now()];
    if (!previous) {
      return true;
    }
    if (this.getProtocol() !== undefined) {
      return false;
    }
    const isIntervalOver =
      nowMs - previous.startTimeMs >= this.#getRetryIntervalMs();
    if (this.#isProbeAnswered) {
      // If a WebSocket is slow or fails although its probe was answered, an immediate one would only repeat that.
      return previous.hasOpened || !this.#followsProbe || isIntervalOver;
    }
    if (this.#network.isOffline()) {
      return this.#isAttemptDue();
    }
    if (previous.hasOpened) {
      return true;
    }
    return this.#network.hasAnsweredProbe && !this.#wasStartedOffline
      ? nowMs - previous.startTimeMs >= FALLBACK_RETRY_INTERVAL_MS
      : isIntervalOver;
  }

  /** Returns whether it is this route's turn for a WebSocket while the page is offline. */
  #isAttemptDue(): boolean {
    const nowMs = performance.now();
    // Each failed WebSocket lengthens Firefox's delay of the next one by half.
    const intervalMs =
      this.#wasProbeRefused && this.#network.hasAnsweredProbe
        ? FALLBACK_RETRY_INTERVAL_MS
        : this.#getRetryIntervalMs();
    return (
      this.#connection !== undefined &&
      this.getProtocol() === undefined &&
      nowMs - this.#connection.startTimeMs >= intervalMs &&
      nowMs - this.#network.attemptTimeMs >= ATTEMPT_SPACING_MS
    );
  }

  #openSpareWebSocketIfDue(url: URL): void {
    if (
      performance.now() - this.#network.spareWebSocketTimeMs >=
      SPARE_WEB_SOCKET_INTERVAL_MS
    ) {
      this.#network.spareWebSocketTimeMs = performance.now();
      const socket = openWebSocket(url);
      socket.onopen = () => socket.close();
      setTimeout(() => socket.close(), SPARE_WEB_SOCKET_TIMEOUT_MS);
    }
  }

  #buildWebSocketUrl(url: URL): URL {
    const webSocketUrl = new URL(url);
    if (
      this.#wasProbeRefused &&
      this.#network.hasAnsweredProbe &&
      !this.#followsProbe
    ) {
      // Firefox counts refusals for each path. With a leading zero in its port, this likely one delays no later attempt
      // that follows an answered probe.
      webSocketUrl.pathname = url.pathname.replace(/\d+$/, "0$&");
    }
    return webSocketUrl;
  }

  #startConnection(url: URL): void {
    this.#connection?.close();
    [this.#followsProbe, this.#isProbeAnswered] = [
      this.#isProbeAnswered,
      false,
    ];
    this.#openTimeoutMs = Math.max(
      UNPROBED_RETRY_INTERVAL_MS,
      this.#followsProbe ? 1.5 * this.#probeDurationMs : 0,
    );
    this.#wasStartedOffline = this.#network.isOffline();
    this.#network.attemptTimeMs = performance.now();
    const webSocketUrl = this.#buildWebSocketUrl(url);
    let hasReceived = false;
    this.#connection = new GatewayConnection(
      url,
      webSocketUrl,
      this.#backoff,
      (datagram) => {
        if (!hasReceived && !this.#network.hasAnsweredProbe) {
          // An outage is too late to learn whether probes work.
          void this.#probeGateway(url);
        }
        hasReceived = true;
        this.#openSpareWebSocketIfDue(url);
        this.#network.silenceTimer.reset();
        this.#onDatagram(datagram);
      },
    );
  }

  async #probeGateway(url: URL): Promise<void> {
    const [connection, controller] = [this.#connection, new AbortController()];
    const timeoutMs = [...this.#probeTimeouts.values()].includes(
      LONG_PROBE_TIMEOUT_MS,
    )
      ? PROBE_TIMEOUT_MS
      : LONG_PROBE_TIMEOUT_MS;
    this.#probeTimeouts.set(controller, timeoutMs);
    const startTimeMs = performance.now();
    const timer = setTimeout(() => controller.abort(), timeoutMs);
    const response = await fetch(url, {
      method: "HEAD",
      cache: "no-store",
      signal: controller.signal,
    }).catch(() => undefined);
    clearTimeout(timer);
    this.#probeTimeouts.delete(controller);
    this.#wasProbeRefused = !response && !controller.signal.aborted;
    if (!response?.ok) {
      return;
    }
    this.#network.hasAnsweredProbe = true;
    const durationMs = performance.now() - startTimeMs;
    // A slow probe can outlast each attempt.
    const isCurrent =
      connection === this.#connection || durationMs > 2 * PROBE_TIMEOUT_MS;
    if (isCurrent && this.getProtocol() === undefined) {
      this.#isProbeAnswered = true;
      this.#probeDurationMs = durationMs;
      if (this.#isConnectionDue()) {
        this.#retryTimeMs = -Infinity;
      }
    }
  }
}

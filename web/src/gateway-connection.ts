import { SilenceTimer } from "./silence-timer.js";
import {
  MAX_UNSENT_COUNT,
  type WebTransportBackoff,
  WebTransportPath,
} from "./web-transport-path.js";

export type GatewayProtocol = "WebSocket" | "WebTransport";

const MAX_UNSENT_BYTES = MAX_UNSENT_COUNT * 1200;
/** A server whose answer is this late gets each datagram on both protocols. */
const RACE_SILENCE_MS = 150;
/** A race outlasts the silence by this and by twice the time of the QUIC handshake. A server stops using a silent path sooner. */
const RACE_DURATION_MS = 1000;
/** WebTransport has lost a race once only the WebSocket has been answered for this long after its end. */
const MAX_LAG_MS = 300;
/** It also takes this many answers in that time. A server answers only the first copy, and a follower only a keepalive every 3 s. */
const MIN_LAG_ANSWER_COUNT = 12;
/** A gateway closes a WebSocket after 30 s without an answer. After this long it carries copies until it gets one. */
const KEEPALIVE_INTERVAL_MS = 9000;

/**
 * The connection to one client port of one server. It is never reopened.
 *
 * Its WebSocket stays open beside WebTransport. Both carry each datagram while WebTransport is new or the server is
 * silent, and WebTransport is closed if only the WebSocket is then answered.
 */
export class GatewayConnection {
  readonly startTimeMs = performance.now();
  hasOpened = false;
  #isClosed = false;
  readonly #url: URL;
  readonly #backoff: WebTransportBackoff;
  readonly #onDatagram: (datagram: Uint8Array) => void;
  #socket: WebSocket;
  /** The newest datagram that was sent before the WebSocket opened. */
  #earlyDatagram: Uint8Array<ArrayBuffer> | undefined;
  #certificateHash: string | undefined;
  /** An attempt that has ended counts as failed once the WebSocket shows that the network and the gateway work. */
  #attempt: "none" | "running" | "ended" = "none";
  #webTransport: WebTransportPath | undefined;
  #raceDurationMs = RACE_DURATION_MS;
  /** Present while each datagram is sent on both protocols. The answers after this time decide between them. */
  #raceEndTimeMs: number | undefined;
  #lagStartTimeMs: number | undefined;
  #lagAnswerCount = 0;
  #socketStartTimeMs = 0;
  readonly #receiveTimesMs = { WebSocket: -Infinity, WebTransport: -Infinity };
  readonly #silenceTimer = new SilenceTimer();

  constructor(
    url: URL,
    webSocketUrl: URL,
    backoff: WebTransportBackoff,
    onDatagram: (datagram: Uint8Array) => void,
  ) {
    this.#url = url;
    this.#backoff = backoff;
    this.#onDatagram = onDatagram;
    this.#socket = this.#openSocket(webSocketUrl);
  }

  getProtocol(): GatewayProtocol | undefined {
    if (this.#webTransport) {
      return "WebTransport";
    }
    return this.#socket.readyState === WebSocket.OPEN ? "WebSocket" : undefined;
  }

  send(datagram: Uint8Array<ArrayBuffer>, silenceMs?: number): void {
    this.#silenceTimer.recordSend();
    this.#startAttemptIfDue();
    this.#updateRace(silenceMs ?? this.#silenceTimer.elapsedMs);
    void this.#webTransport?.sendDatagram(datagram);
    if (this.#webTransport) {
      this.#replaceClosedSocket();
      const idleMs = performance.now() - this.#receiveTimesMs.WebSocket;
      if (this.#raceEndTimeMs === undefined && idleMs < KEEPALIVE_INTERVAL_MS) {
        return;
      }
    }
    if (this.#socket.readyState === WebSocket.CONNECTING) {
      this.#earlyDatagram = datagram;
    } else if (
      this.#socket.readyState === WebSocket.OPEN &&
      this.#socket.bufferedAmount < MAX_UNSENT_BYTES
    ) {
      this.#socket.send(datagram);
    }
  }

  closeIfSilent(timeoutMs: number): void {
    if (this.#silenceTimer.elapsedMs > timeoutMs) {
      this.close();
    }
  }

  closeAfterFlush(): void {
    this.#webTransport?.closeAfterFlush();
    this.#webTransport = undefined;
    this.close();
  }

  close(): void {
    this.#isClosed = true;
    this.#socket.close();
    this.#endAttempt();
  }

  #openSocket(url: URL): WebSocket {
    const socket = openWebSocket(url);
    this.#socketStartTimeMs = performance.now();
    socket.binaryType = "arraybuffer";
    socket.onopen = () => {
      this.hasOpened = true;
      this.#silenceTimer.reset();
      if (this.#earlyDatagram) {
        socket.send(this.#earlyDatagram);
      }
    };
    socket.onmessage = ({ data }: MessageEvent<string | ArrayBuffer>) => {
      if (typeof data === "string") {
        this.#certificateHash = data;
        this.#startAttemptIfDue();
        return;
      }
      if (this.#attempt === "ended" && !this.#isClosed) {
        this.#attempt = "none";
        this.#backoff.recordFailure();
      }
      this.#lagAnswerCount += this.#lagStartTimeMs === undefined ? 0 : 1;
      this.#handleDatagram("WebSocket", new Uint8Array(data));
    };
    socket.onclose = () => {
      if (!this.#webTransport) {
        this.close();
      }
    };
    return socket;
  }

  #handleDatagram(protocol: GatewayProtocol, datagram: Uint8Array): void {
    if (!this.#isClosed) {
      this.#receiveTimesMs[protocol] = performance.now();
      this.#silenceTimer.reset();
      this.#onDatagram(datagram);
    }
  }

  #updateRace(silenceMs: number): void {
    const { WebSocket: socketTimeMs, WebTransport: transportTimeMs } =
      this.#receiveTimesMs;
    if (silenceMs >= RACE_SILENCE_MS) {
      this.#extendRace();
    } else if (this.#webTransport && this.#raceEndTimeMs !== undefined) {
      if (transportTimeMs >= this.#raceEndTimeMs) {
        this.#raceEndTimeMs = undefined;
      } else if (socketTimeMs >= this.#raceEndTimeMs) {
        this.#lagStartTimeMs ??= socketTimeMs;
        if (
          socketTimeMs >= this.#lagStartTimeMs + MAX_LAG_MS &&
          this.#lagAnswerCount >= MIN_LAG_ANSWER_COUNT
        ) {
          this.#endAttempt();
        }
      }
    }
  }

  #extendRace(): void {
    this.#raceEndTimeMs = performance.now() + this.#raceDurationMs;
    this.#lagStartTimeMs = undefined;
    this.#lagAnswerCount = 0;
  }

  /** A proxy may close the idle WebSocket. */
  #replaceClosedSocket(): void {
    if (
      this.#socket.readyState === WebSocket.CLOSED &&
      performance.now() >= this.#socketStartTimeMs + KEEPALIVE_INTERVAL_MS
    ) {
      this.#socket = this.#openSocket(this.#url);
    }
  }

  #startAttemptIfDue(): void {
    if (
      this.#attempt === "none" &&
      this.#certificateHash !== undefined &&
      this.#backoff.isAttemptDue()
    ) {
      this.#attempt = "running";
      void this.#runAttempt(this.#certificateHash);
    }
  }

  async #runAttempt(certificateHash: string): Promise<void> {
    const startTimeMs = performance.now();
    const path = await WebTransportPath.open(this.#url, certificateHash).catch(
      () => undefined,
    );
    this.#webTransport = path;
    if (path && !this.#isClosed) {
      this.#raceDurationMs =
        RACE_DURATION_MS + 2 * (performance.now() - startTimeMs);
      this.#extendRace();
      await path.receiveDatagrams((datagram) =>
        this.#handleDatagram("WebTransport", datagram),
      );
    }
    if (this.#webTransport === path) {
      this.#endAttempt();
    }
  }

  #endAttempt(): void {
    this.#webTransport?.close();
    this.#webTransport = undefined;
    this.#attempt = "ended";
  }
}

export function openWebSocket(url: URL): WebSocket {
  return new WebSocket(url.href.replace(/^http/, "ws"));
}

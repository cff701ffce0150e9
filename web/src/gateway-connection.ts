import { SilenceTimer } from "./silence-timer.js";

export type GatewayProtocol = "WebSocket" | "WebTransport";

/**
 * Datagrams are dropped, not queued, behind this many unsent ones. The limits admit a whole burst of 52 snapshot
 * chunks beside the inputs: a session sends them in one task, and no later datagram repeats them.
 */
const MAX_UNSENT_COUNT = 80;
const MAX_UNSENT_BYTES = MAX_UNSENT_COUNT * 1200;
/** The WebSocket stays open this long after the switch to WebTransport, for the replies that are on their way. */
const SWITCH_OVERLAP_MS = 1000;
/** How long WebTransport may hold a datagram before it is dropped. */
const MAX_DATAGRAM_AGE_MS = 250;

interface OpenWebTransport {
  session: WebTransport;
  writer: WritableStreamDefaultWriter<Uint8Array>;
}

/** One path to one client port of one server. It is never reopened. */
export class GatewayConnection {
  readonly startTimeMs = performance.now();
  hasOpened = false;
  #isClosed = false;
  readonly #url: URL;
  readonly #onDatagram: (datagram: Uint8Array) => void;
  readonly #socket: WebSocket;
  #webTransport: OpenWebTransport | undefined;
  /** The newest datagram that was sent before the WebSocket opened. */
  #earlyDatagram: Uint8Array<ArrayBuffer> | undefined;
  readonly #silenceTimer = new SilenceTimer();
  #unsentCount = 0;

  constructor(
    url: URL,
    webSocketUrl: URL,
    onDatagram: (datagram: Uint8Array) => void,
  ) {
    this.#url = url;
    this.#onDatagram = onDatagram;
    this.#socket = openWebSocket(webSocketUrl);
    this.#socket.binaryType = "arraybuffer";
    this.#socket.onopen = () => {
      this.hasOpened = true;
      this.#silenceTimer.reset();
      if (this.#earlyDatagram) {
        this.#socket.send(this.#earlyDatagram);
      }
    };
    this.#socket.onmessage = ({ data }: MessageEvent<string | ArrayBuffer>) => {
      if (typeof data === "string") {
        void this.#runWebTransport(data);
      } else {
        this.#handleDatagram(new Uint8Array(data));
      }
    };
    this.#socket.onclose = () => {
      if (!this.#webTransport) {
        this.close();
      }
    };
  }

  getProtocol(): GatewayProtocol | undefined {
    if (this.#webTransport) {
      return "WebTransport";
    }
    return this.#socket.readyState === WebSocket.OPEN ? "WebSocket" : undefined;
  }

  send(datagram: Uint8Array<ArrayBuffer>): void {
    this.#silenceTimer.recordSend();
    if (this.#webTransport) {
      void this.#sendOverWebTransport(this.#webTransport, datagram);
    } else if (this.#socket.readyState === WebSocket.CONNECTING) {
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

  /** Unlike a WebSocket, a WebTransport session discards its queued datagrams when it is closed. */
  closeAfterFlush(): void {
    const session = this.#webTransport?.session;
    this.#webTransport = undefined;
    this.close();
    if (session) {
      setTimeout(() => session.close(), MAX_DATAGRAM_AGE_MS);
    }
  }

  close(): void {
    this.#isClosed = true;
    this.#socket.close();
    this.#webTransport?.session.close();
    this.#webTransport = undefined;
  }

  #handleDatagram(datagram: Uint8Array): void {
    if (!this.#isClosed) {
      this.#silenceTimer.reset();
      this.#onDatagram(datagram);
    }
  }

  /** `certificateHash` is hexadecimal, or empty if the gateway has a certificate that browsers trust. */
  async #runWebTransport(certificateHash: string): Promise<void> {
    const opened = await openWebTransport(this.#url, certificateHash).catch(
      () => undefined,
    );
    if (!opened || this.#isClosed) {
      opened?.session.close();
      return;
    }
    this.#webTransport = opened;
    setTimeout(() => this.#socket.close(), SWITCH_OVERLAP_MS);
    const { datagrams, incomingUnidirectionalStreams } = opened.session;
    const handleStream = (stream: ReadableStream): void => {
      new Response(stream).arrayBuffer().then(
        (bytes) => this.#handleDatagram(new Uint8Array(bytes)),
        () => undefined,
      );
    };
    const readResults = Promise.allSettled([
      readChunks(datagrams.readable as ReadableStream<Uint8Array>, (datagram) =>
        this.#handleDatagram(datagram),
      ),
      readChunks(
        incomingUnidirectionalStreams as ReadableStream<ReadableStream>,
        handleStream,
      ),
    ]);
    // Firefox leaves one of the two reads pending when the session ends.
    await Promise.race([
      opened.session.closed.catch(() => undefined),
      readResults,
    ]);
    this.close();
  }

  async #sendOverWebTransport(
    { session, writer }: OpenWebTransport,
    datagram: Uint8Array,
  ): Promise<void> {
    if (this.#unsentCount >= MAX_UNSENT_COUNT) {
      return;
    }
    this.#unsentCount++;
    try {
      if (datagram.length <= session.datagrams.maxDatagramSize) {
        await writer.write(datagram);
      } else {
        const streamWriter = (
          await session.createUnidirectionalStream()
        ).getWriter();
        await Promise.all([streamWriter.write(datagram), streamWriter.close()]);
      }
    } catch {
      // The datagram is lost. If the session has ended, #runWebTransport closes the connection.
    } finally {
      this.#unsentCount--;
    }
  }
}

export function openWebSocket(url: URL): WebSocket {
  return new WebSocket(url.href.replace(/^http/, "ws"));
}

/** Rejects if the browser lacks WebTransport, the page is not a secure context, or the network blocks QUIC. */
async function openWebTransport(
  url: URL,
  certificateHash: string,
): Promise<OpenWebTransport> {
  const value = Uint8Array.from(certificateHash.match(/../g) ?? [], (digits) =>
    parseInt(digits, 16),
  );
  const session = new WebTransport(url.href.replace(/^https?/, "https"), {
    congestionControl: "low-latency",
    ...(value.length > 0 && {
      serverCertificateHashes: [{ algorithm: "sha-256", value }],
    }),
  });
  session.closed.catch(() => undefined);
  await session.ready;
  // The standard has replaced `writable` with `createWritable`, and browsers have one or the other.
  const datagrams: WebTransportDatagramDuplexStream & {
    createWritable?: () => WritableStream;
  } = session.datagrams;
  datagrams.outgoingMaxAge = MAX_DATAGRAM_AGE_MS;
  const writable = (datagrams.createWritable?.() ??
    datagrams.writable) as WritableStream<Uint8Array>;
  return { session, writer: writable.getWriter() };
}

async function readChunks<Chunk>(
  stream: ReadableStream<Chunk>,
  handleChunk: (chunk: Chunk) => void,
): Promise<void> {
  const reader = stream.getReader();
  for (
    let result = await reader.read();
    !result.done;
    result = await reader.read()
  ) {
    handleChunk(result.value);
  }
}

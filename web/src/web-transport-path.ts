/**
 * Datagrams are dropped, not queued, behind this many unsent ones. The limit admits a whole burst of 52 snapshot
 * chunks beside the inputs: a session sends them in one task, and no later datagram repeats them.
 */
export const MAX_UNSENT_COUNT = 80;
/** How long WebTransport may hold a datagram before it is dropped. */
const MAX_DATAGRAM_AGE_MS = 250;
const FIRST_RETRY_DELAY_MS = 30_000;

/** Remembers the failures of WebTransport on one route, whose connections come and go. */
export class WebTransportBackoff {
  #retryTimeMs = -Infinity;
  #delayMs = FIRST_RETRY_DELAY_MS;

  recordFailure(): void {
    this.#retryTimeMs = performance.now() + this.#delayMs;
    this.#delayMs *= 2;
  }

  isAttemptDue(): boolean {
    return performance.now() >= this.#retryTimeMs;
  }
}

/** An open WebTransport session that carries datagrams. */
export class WebTransportPath {
  readonly #session: WebTransport;
  readonly #writer: WritableStreamDefaultWriter<Uint8Array>;
  #unsentCount = 0;

  private constructor(session: WebTransport) {
    this.#session = session;
    // The standard has replaced `writable` with `createWritable`, and browsers have one or the other.
    const datagrams: WebTransportDatagramDuplexStream & {
      createWritable?: () => WritableStream;
    } = session.datagrams;
    datagrams.outgoingMaxAge = MAX_DATAGRAM_AGE_MS;
    const writable = (datagrams.createWritable?.() ??
      datagrams.writable) as WritableStream<Uint8Array>;
    this.#writer = writable.getWriter();
  }

  /**
   * `certificateHash` is hexadecimal, or empty if the gateway has a certificate that browsers trust. Rejects if the
   * browser lacks WebTransport, the page is not a secure context, or the network blocks QUIC.
   */
  static async open(
    url: URL,
    certificateHash: string,
  ): Promise<WebTransportPath> {
    const value = Uint8Array.from(
      certificateHash.match(/../g) ?? [],
      (digits) => parseInt(digits, 16),
    );
    const session = new WebTransport(url.href.replace(/^https?/, "https"), {
      congestionControl: "low-latency",
      ...(value.length > 0 && {
        serverCertificateHashes: [{ algorithm: "sha-256", value }],
      }),
    });
    session.closed.catch(() => undefined);
    await session.ready;
    return new WebTransportPath(session);
  }

  /** Resolves when the session ends. */
  async receiveDatagrams(
    handleDatagram: (datagram: Uint8Array) => void,
  ): Promise<void> {
    const { datagrams, incomingUnidirectionalStreams } = this.#session;
    const handleStream = (stream: ReadableStream): void => {
      new Response(stream).arrayBuffer().then(
        (bytes) => handleDatagram(new Uint8Array(bytes)),
        () => undefined,
      );
    };
    const readResults = Promise.allSettled([
      readChunks(
        datagrams.readable as ReadableStream<Uint8Array>,
        handleDatagram,
      ),
      readChunks(
        incomingUnidirectionalStreams as ReadableStream<ReadableStream>,
        handleStream,
      ),
    ]);
    // Firefox leaves one of the two reads pending when the session ends.
    await Promise.race([
      this.#session.closed.catch(() => undefined),
      readResults,
    ]);
  }

  async sendDatagram(datagram: Uint8Array): Promise<void> {
    if (this.#unsentCount >= MAX_UNSENT_COUNT) {
      return;
    }
    this.#unsentCount++;
    try {
      if (datagram.length <= this.#session.datagrams.maxDatagramSize) {
        await this.#writer.write(datagram);
      } else {
        const streamWriter = (
          await this.#session.createUnidirectionalStream()
        ).getWriter();
        await Promise.all([streamWriter.write(datagram), streamWriter.close()]);
      }
    } catch {
      // The datagram is lost. If the session has ended, `receiveDatagrams` resolves.
    } finally {
      this.#unsentCount--;
    }
  }

  /** Unlike a WebSocket, a WebTransport session discards its queued datagrams when it is closed. */
  closeAfterFlush(): void {
    setTimeout(() => this.close(), MAX_DATAGRAM_AGE_MS);
  }

  close(): void {
    this.#session.close();
  }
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

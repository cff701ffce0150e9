import { Abi, FramelogError, checkUint32 } from "./abi.js";
import { Session } from "./session.js";
import type { SessionConfig, Transport } from "./types.js";

const RANDOM_SEED_BYTES = 32;
/** The fields of FramelogConfig in declaration order. */
const CONFIG_FIELDS = [
  "predictionWindowFrames",
  "inputDelayFrames",
  "catchUpFramesPerAdvance",
  "pauseTimeoutMs",
] as const;

export interface ConnectOptions extends Partial<SessionConfig> {
  /** Usually a `GatewayTransport`. The session closes it. */
  transport: Transport;
  /** From `Session.createCheckpoint`. The game's state must be the one saved with it. */
  checkpoint?: Uint8Array;
}

/** The fields of a room in the room API. */
export interface LocalOptions extends Partial<SessionConfig> {
  seatCount: number;
  tickHz: number;
  inputBytes: number;
  /** Default: four hours. */
  frameLimit?: number;
  /** Names of the room API, such as `commands`. */
  features?: string[];
  metadata?: string;
}

/** The loaded WebAssembly module, from which any number of sessions can be created. */
export class Framelog {
  readonly #abi: Abi;

  private constructor(instance: WebAssembly.Instance) {
    this.#abi = new Abi(instance);
  }

  /** Loads `framelog.wasm` from beside this file, from another URL, or from its bytes. */
  static async load(
    source: URL | BufferSource = new URL("./framelog.wasm", import.meta.url),
  ): Promise<Framelog> {
    const bytes = source instanceof URL ? await fetchBytes(source) : source;
    return new Framelog((await WebAssembly.instantiate(bytes)).instance);
  }

  /** Starts joining a room. The session reports the event `joined` later. */
  connect(token: string, options: ConnectOptions): Session {
    const checkpoint = options.checkpoint ?? new Uint8Array();
    const seed = crypto.getRandomValues(new Uint8Array(RANDOM_SEED_BYTES));
    const [handle] = this.#abi.getOutput(
      "framelog_session_create",
      token,
      this.#encodeConfig(options),
      checkpoint,
      checkpoint.length,
      seed,
    );
    return new Session(this.#abi, handle, options.transport);
  }

  /** Creates a session that plays all seats without a server, with the calls of a live session. */
  createLocal(options: LocalOptions): Session {
    const {
      seatCount,
      tickHz,
      inputBytes,
      frameLimit = 0,
      features = [],
      metadata = "",
    } = options;
    if (metadata.includes("\0")) {
      throw new FramelogError(
        "invalidArgument",
        "metadata must not contain U+0000",
      );
    }
    const values = Object.entries({
      seatCount,
      tickHz,
      inputBytes,
      frameLimit,
    }).map((entry) => checkUint32(...entry));
    const [handle] = this.#abi.getOutput(
      "framelog_session_create_local",
      ...values,
      features.join(),
      metadata,
      this.#encodeConfig(options),
      1,
    );
    return new Session(this.#abi, handle, undefined, true);
  }

  #encodeConfig(options: Partial<SessionConfig>): Uint8Array {
    const defaults = this.#abi.getOutput("framelog_get_default_config");
    const config = Uint32Array.from(CONFIG_FIELDS, (field, index) =>
      checkUint32(field, options[field] ?? defaults[index] ?? 0),
    );
    return new Uint8Array(config.buffer);
  }

  /** Verifies and opens a replay file. Each `advance` plays one frame. */
  openReplay(file: Uint8Array): Session {
    return new Session(
      this.#abi,
      this.#abi.getOutput("framelog_session_open_replay", file, file.length)[0],
    );
  }

  /** Verifies and opens segment 0 of a room. The session is a replay that `appendSegment` extends. */
  openSegment(file: Uint8Array): Session {
    return new Session(
      this.#abi,
      this.#abi.getOutput(
        "framelog_session_open_segment",
        file,
        file.length,
      )[0],
    );
  }

  /**
   * Creates an offline session that plays all seats. Each `advance` simulates one new frame after rolling back
   * `checkDistanceFrames`, and throws if a checksum differs from that of the first simulation.
   */
  createSyncTest(
    seatCount: number,
    inputBytes: number,
    checkDistanceFrames: number,
  ): Session {
    const values = Object.entries({
      seatCount,
      inputBytes,
      checkDistanceFrames,
    }).map((entry) => checkUint32(...entry));
    return new Session(
      this.#abi,
      this.#abi.getOutput("framelog_session_create_sync_test", ...values)[0],
    );
  }
}

async function fetchBytes(url: URL): Promise<ArrayBuffer> {
  const response = await fetch(url).catch((cause: unknown) => {
    throw new Error(
      `cannot load ${url.href}; outside a browser, pass the file's bytes to Framelog.load`,
      { cause },
    );
  });
  if (!response.ok) {
    throw new Error(`cannot load ${url.href}: HTTP status ${response.status}`);
  }
  return response.arrayBuffer();
}

// Calls the C ABI of crates/ffi in a WebAssembly instance. On wasm32 every field of its structures is one 32-bit word,
// except FramelogInfo.room_id, which is two; results are therefore read as arrays of words in declaration order.

const ABI_VERSION = 1;
const STATUS_EMPTY = 1;
const MAX_OUTPUT_WORD_COUNT = 8;
const ERROR_CODES = [
  "invalidArgument",
  "unsupported",
  "systemError",
  "syncTestFailed",
  "internalError",
  "queueFull",
  "notPlaying",
] as const;

/** Strings are passed as NUL-terminated UTF-8, and byte arrays as a pointer to a copy. */
export type Argument = number | bigint | string | Uint8Array;
export type OutputWords = readonly [
  number,
  number,
  number,
  number,
  number,
  number,
  number,
  number,
];

interface Exports extends Record<
  `framelog_session_${string}` | "framelog_get_default_config",
  unknown
> {
  memory: WebAssembly.Memory;
  framelog_get_abi_version(): number;
  framelog_get_last_error(): number;
  framelog_allocate_words(wordCount: number): number;
  framelog_free_words(pointer: number, wordCount: number): void;
}
type FunctionName =
  `framelog_session_${string}` | "framelog_get_default_config";

export class FramelogError extends Error {
  override readonly name = "FramelogError";

  constructor(
    readonly code: (typeof ERROR_CODES)[number],
    message: string,
  ) {
    super(message);
  }
}

/** Returns the element of `names` that a C enumerator stands for. */
export function decodeEnumerator<Name>(
  names: readonly Name[],
  value: number,
): Name {
  const name = names[value];
  if (name === undefined) {
    throw new FramelogError(
      "internalError",
      `the WebAssembly module returned the unknown enumerator ${value}`,
    );
  }
  return name;
}

/** Returns `value` if it is a uint32. WebAssembly would otherwise wrap or truncate it silently. */
export function checkUint32(name: string, value: number): number {
  if (value >>> 0 !== value) {
    throw new FramelogError(
      "invalidArgument",
      `${name} must be an integer from 0 to 4294967295, but is ${value}`,
    );
  }
  return value;
}

export class Abi {
  readonly #exports: Exports;
  readonly #outputPointer: number;
  readonly #encoder = new TextEncoder();
  readonly #decoder = new TextDecoder();
  #bytes = new Uint8Array();
  #outputWords = new Uint32Array();

  constructor(instance: WebAssembly.Instance) {
    this.#exports = instance.exports as unknown as Exports;
    const version = this.#exports.framelog_get_abi_version();
    if (version !== ABI_VERSION) {
      throw new FramelogError(
        "unsupported",
        `framelog.wasm has ABI version ${version}, but ${ABI_VERSION} is needed`,
      );
    }
    this.#outputPointer =
      this.#exports.framelog_allocate_words(MAX_OUTPUT_WORD_COUNT / 2) >>> 0;
  }

  /** Returns false for FRAMELOG_STATUS_EMPTY, and throws for an error. */
  callFunction(name: FunctionName, ...values: Argument[]): boolean {
    return this.#call(name, values);
  }

  /** Replaces the strings and byte arrays in `values` with pointers to copies, and calls the function. */
  #call(name: FunctionName, values: Argument[]): boolean {
    let allocations: [pointer: number, wordCount: number][] | undefined;
    for (let index = 0; index < values.length; index++) {
      const value = values[index];
      if (typeof value === "string" || typeof value === "object") {
        const bytes =
          typeof value === "string" ? this.#encoder.encode(value) : value;
        // The words are zeroed, and at least one byte of them stays unused, which terminates a string.
        const wordCount = Math.floor(bytes.length / 8) + 1;
        const pointer = this.#exports.framelog_allocate_words(wordCount) >>> 0;
        (allocations ??= []).push([pointer, wordCount]);
        this.#getBytes().set(bytes, pointer);
        values[index] = pointer;
      }
    }
    const exportedFunction = this.#exports[name] as (
      ...values: Argument[]
    ) => number;
    const status = exportedFunction(...values);
    for (const [pointer, wordCount] of allocations ?? []) {
      this.#exports.framelog_free_words(pointer, wordCount);
    }
    if (status < 0) {
      const message = this.readText(
        this.#exports.framelog_get_last_error() >>> 0,
      );
      throw new FramelogError(
        decodeEnumerator(ERROR_CODES, -status - 1),
        message,
      );
    }
    return status !== STATUS_EMPTY;
  }

  /** Calls a function whose last parameter receives a result, and returns that, or undefined if there is none. */
  pollOutput(
    name: FunctionName,
    ...values: Argument[]
  ): OutputWords | undefined {
    values.push(this.#outputPointer);
    return this.#call(name, values) ? this.#readOutput() : undefined;
  }

  /** Like `pollOutput`, for a function that always has a result. */
  getOutput(name: FunctionName, ...values: Argument[]): OutputWords {
    values.push(this.#outputPointer);
    this.#call(name, values);
    return this.#readOutput();
  }

  /** Returns a view of the whole memory. Creating one costs more than most calls do. */
  #getBytes(): Uint8Array<ArrayBuffer> {
    // Growing the memory detaches its buffer, which empties the views.
    if (this.#bytes.length === 0) {
      const { buffer } = this.#exports.memory;
      this.#bytes = new Uint8Array(buffer);
      this.#outputWords = new Uint32Array(
        buffer,
        this.#outputPointer,
        MAX_OUTPUT_WORD_COUNT,
      );
    }
    return this.#bytes;
  }

  #readOutput(): OutputWords {
    this.#getBytes();
    const words = this.#outputWords;
    return [
      words[0],
      words[1],
      words[2],
      words[3],
      words[4],
      words[5],
      words[6],
      words[7],
    ] as OutputWords;
  }

  copyBytes(pointer: number, byteCount: number): Uint8Array<ArrayBuffer> {
    return this.#getBytes().slice(pointer, pointer + byteCount);
  }

  readText(pointer: number): string {
    const bytes = this.#getBytes();
    return this.#decoder.decode(
      bytes.subarray(pointer, bytes.indexOf(0, pointer)),
    );
  }
}

// The game: lab/arena, compiled to WebAssembly.
import type { SeatInput } from "framelog-client";

const CURRENT_STATE = -1;

export interface Fighter {
  x: number;
  y: number;
  damage: number;
  knockoutCount: number;
  fallCount: number;
  isFacingLeft: boolean;
  isAttacking: boolean;
  isStunned: boolean;
  isProtected: boolean;
  hasLeft: boolean;
}

export interface Scene {
  fighterHalfWidth: number;
  fighterHeight: number;
  platforms: [left: number, right: number, y: number][];
  fighters: Fighter[];
}

interface Exports {
  memory: WebAssembly.Memory;
  arena_reset(seatCount: number, slotCount: number): number;
  arena_save(slot: number): void;
  arena_load(slot: number): void;
  arena_advance(
    lateSeats: number,
    absentSeats: number,
    leftSeats: number,
  ): void;
  arena_compute_hash(slot: number): bigint;
  arena_describe(slot: number): number;
}

export class Arena {
  readonly #exports: Exports;
  readonly #inputPointer: number;

  constructor(
    module: WebAssembly.Module,
    seatCount: number,
    slotCount: number,
  ) {
    this.#exports = new WebAssembly.Instance(module)
      .exports as unknown as Exports;
    this.#inputPointer = this.#exports.arena_reset(seatCount, slotCount);
  }

  saveState(slot: number): void {
    this.#exports.arena_save(slot);
  }

  loadState(slot: number): void {
    this.#exports.arena_load(slot);
  }

  advanceFrame(inputs: SeatInput[]): void {
    const missedSeats = { late: 0, absent: 0, left: 0 };
    inputs.forEach((input, seat) => {
      if (typeof input === "string") {
        missedSeats[input] |= 1 << seat;
      } else {
        new Uint8Array(this.#exports.memory.buffer).set(
          input,
          this.#inputPointer + seat,
        );
      }
    });
    this.#exports.arena_advance(
      missedSeats.late,
      missedSeats.absent,
      missedSeats.left,
    );
  }

  computeHash(slot: number): bigint {
    return BigInt.asUintN(64, this.#exports.arena_compute_hash(slot));
  }

  describeScene(slot = CURRENT_STATE): Scene {
    const pointer = this.#exports.arena_describe(slot);
    const bytes = new Uint8Array(this.#exports.memory.buffer, pointer);
    return JSON.parse(
      new TextDecoder().decode(bytes.subarray(0, bytes.indexOf(0))),
    ) as Scene;
  }
}

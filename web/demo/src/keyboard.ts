const [LEFT, RIGHT, JUMP, ATTACK, DOWN] = [1, 2, 4, 8, 16];
const BUTTONS_BY_CODE: Partial<Record<string, number>> = {
  ArrowLeft: LEFT,
  KeyA: LEFT,
  ArrowRight: RIGHT,
  KeyD: RIGHT,
  ArrowUp: JUMP,
  KeyW: JUMP,
  ArrowDown: DOWN,
  KeyS: DOWN,
  KeyX: ATTACK,
  KeyJ: ATTACK,
};

export class Keyboard {
  readonly #heldCodes = new Set<string>();
  /** The buttons pressed since the last tick, so that a tap shorter than a tick counts. */
  #tappedButtons = 0;

  constructor() {
    addEventListener("keydown", (event) => {
      const button = BUTTONS_BY_CODE[event.code];
      if (
        button !== undefined &&
        !event.ctrlKey &&
        !event.metaKey &&
        !(event.target instanceof HTMLInputElement)
      ) {
        event.preventDefault();
        this.#heldCodes.add(event.code);
        this.#tappedButtons |= button;
      }
    });
    addEventListener("keyup", (event) => this.#heldCodes.delete(event.code));
    addEventListener("blur", () => this.#heldCodes.clear());
  }

  getButtons(): number {
    return [...this.#heldCodes].reduce(
      (buttons, code) => buttons | (BUTTONS_BY_CODE[code] ?? 0),
      this.#tappedButtons,
    );
  }

  clearTaps(): void {
    this.#tappedButtons = 0;
  }
}

// The player's input, from the keyboard and from the on-screen buttons.

/** The arena's buttons in bit order. */
const BUTTON_NAMES = ["left", "right", "jump", "attack", "drop"];
const [LEFT, RIGHT, JUMP, ATTACK, DROP] = [1, 2, 4, 8, 16];
const BUTTONS_BY_CODE: Partial<Record<string, number>> = {
  ArrowLeft: LEFT,
  KeyA: LEFT,
  ArrowRight: RIGHT,
  KeyD: RIGHT,
  ArrowUp: JUMP,
  KeyW: JUMP,
  Space: JUMP,
  ArrowDown: DROP,
  KeyS: DROP,
  KeyX: ATTACK,
  KeyJ: ATTACK,
};

export function describeButtons(buttons: number): string {
  return (
    BUTTON_NAMES.filter((_, bit) => (buttons >> bit) & 1).join(" + ") || "none"
  );
}

export class Controls {
  /** By key code or pointer id. */
  readonly #heldButtons = new Map<string | number, number>();
  /** The buttons pressed since the last tick, so that a tap shorter than a tick counts. */
  #tappedButtons = 0;

  constructor() {
    addEventListener("keydown", (event) => {
      const button = BUTTONS_BY_CODE[event.code];
      const hasModifier = event.ctrlKey || event.metaKey || event.altKey;
      // Space activates a button that was focused with Tab. A focused slider keeps Page Up, Page Down, Home and End.
      const isActivation =
        event.code === "Space" &&
        event.target instanceof HTMLButtonElement &&
        event.target.tabIndex >= 0;
      if (button !== undefined && !hasModifier && !isActivation) {
        event.preventDefault();
        this.#pressButton(event.code, button);
      }
    });
    addEventListener("keyup", (event) => this.#heldButtons.delete(event.code));
    BUTTON_NAMES.forEach((name, bit) => {
      const element = document.getElementById(`touch-${name}`);
      element?.addEventListener("pointerdown", (event) =>
        this.#pressButton(event.pointerId, 1 << bit),
      );
      // Chromium defers a page's timers for 100 ms after a touch that might start a scroll.
      element?.addEventListener(
        "touchstart",
        (event) => event.preventDefault(),
        { passive: false },
      );
      // A long press would open the context menu and cancel the pointer.
      element?.addEventListener("contextmenu", (event) =>
        event.preventDefault(),
      );
    });
    addEventListener("pointermove", (event) => this.#followPointer(event));
    for (const type of ["pointerup", "pointercancel"] as const) {
      addEventListener(type, (event) =>
        this.#heldButtons.delete(event.pointerId),
      );
    }
    // A page without focus receives no release event.
    for (const type of ["blur", "visibilitychange"]) {
      addEventListener(type, () => this.#heldButtons.clear());
    }
  }

  getButtons(): number {
    return [...this.#heldButtons.values()].reduce(
      (buttons, button) => buttons | button,
      this.#tappedButtons,
    );
  }

  clearTaps(): void {
    this.#tappedButtons = 0;
  }

  /** A pointer that slides from one on-screen button to another presses that one instead. */
  #followPointer({ pointerId, clientX, clientY }: PointerEvent): void {
    const heldButton = this.#heldButtons.get(pointerId);
    if (heldButton === undefined) {
      return;
    }
    const id = document.elementFromPoint(clientX, clientY)?.id;
    const bit = BUTTON_NAMES.findIndex((name) => id === `touch-${name}`);
    if (bit >= 0 && heldButton !== 1 << bit) {
      this.#pressButton(pointerId, 1 << bit);
    }
  }

  #pressButton(source: string | number, button: number): void {
    this.#heldButtons.set(source, button);
    this.#tappedButtons |= button;
  }
}

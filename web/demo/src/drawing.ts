// Draws the arena and the timeline on their canvases.
import type { Fighter, Scene } from "./arena.js";
import { HISTORY_MS, PREDICTION_WINDOW_FRAMES, type Match } from "./match.js";

export const SEAT_COLORS = ["#5eead4", "#fb923c", "#c084fc", "#60a5fa"];
const VIEW_HALF_WIDTH = 6200;
const VIEW_HEIGHT = 6665;
const VIEW_BOTTOM = -1200;
const FLOOR_THICKNESS = 420;
const PLATFORM_THICKNESS = 110;
const NAME_FONT_PX = 14;

export function getSeatName(seat: number): string {
  return seat === 0 ? "You" : `Bot ${seat}`;
}

/** Sizes the bitmap for the element, makes the drawing unit one CSS pixel, and returns the size in that unit. */
function resizeCanvas(context: CanvasRenderingContext2D): {
  width: number;
  height: number;
} {
  const { canvas } = context;
  const size = { width: canvas.clientWidth, height: canvas.clientHeight };
  for (const dimension of ["width", "height"] as const) {
    const pixelCount = Math.round(size[dimension] * devicePixelRatio);
    if (canvas[dimension] !== pixelCount) {
      canvas[dimension] = pixelCount;
    }
  }
  context.resetTransform();
  context.scale(devicePixelRatio, devicePixelRatio);
  return size;
}

function drawCaption(
  context: CanvasRenderingContext2D,
  text: string,
  x: number,
  y: number,
): void {
  context.font = "12px system-ui, sans-serif";
  context.textAlign = "left";
  context.fillStyle = "#9aa4bf";
  context.fillText(text, x, y);
}

function fillRoundedRectangle(
  context: CanvasRenderingContext2D,
  color: string,
  ...box: [number, number, number, number]
): void {
  context.fillStyle = color;
  context.beginPath();
  context.roundRect(...box, Math.min(box[2], box[3]) / 2.5);
  context.fill();
}

/** Draws the predicted scene, and outlines where the fighters were in the last confirmed frame. */
export function drawArena(
  context: CanvasRenderingContext2D,
  predicted: Scene,
  confirmed: Scene,
): void {
  const { width, height } = resizeCanvas(context);
  const sky = context.createLinearGradient(0, 0, 0, height);
  sky.addColorStop(0, "#131a33");
  sky.addColorStop(1, "#2b2350");
  context.fillStyle = sky;
  context.fillRect(0, 0, width, height);
  drawCaption(
    context,
    "Solid: predicted now. Outline: last confirmed frame.",
    10,
    height - 7,
  );

  // World units from here on, with the y axis still pointing down.
  const scale = Math.min(width / (2 * VIEW_HALF_WIDTH), height / VIEW_HEIGHT);
  context.translate(width / 2, height + VIEW_BOTTOM * scale);
  context.scale(scale, scale);
  for (const [left, right, y] of predicted.platforms) {
    fillRoundedRectangle(
      context,
      "#56628c",
      left,
      -y,
      right - left,
      y === 0 ? FLOOR_THICKNESS : PLATFORM_THICKNESS,
    );
  }
  const { fighterHalfWidth, fighterHeight } = predicted;
  context.lineWidth = 16;
  confirmed.fighters.forEach((fighter, seat) => {
    context.strokeStyle = `${SEAT_COLORS[seat] ?? ""}${fighter.hasLeft ? "00" : "88"}`;
    context.beginPath();
    context.roundRect(
      fighter.x - fighterHalfWidth,
      -fighter.y - fighterHeight,
      2 * fighterHalfWidth,
      fighterHeight,
      176,
    );
    context.stroke();
  });
  context.font = `600 ${NAME_FONT_PX / scale}px system-ui, sans-serif`;
  predicted.fighters.forEach((fighter, seat) =>
    drawFighter(context, predicted, fighter, seat),
  );
}

function drawFighter(
  context: CanvasRenderingContext2D,
  scene: Scene,
  fighter: Fighter,
  seat: number,
): void {
  const [color, top] = [
    SEAT_COLORS[seat] ?? "",
    -fighter.y - scene.fighterHeight,
  ];
  const facing = fighter.isFacingLeft ? -1 : 1;
  context.globalAlpha = fighter.hasLeft ? 0 : fighter.isProtected ? 0.55 : 1;
  const bodyColor = fighter.isStunned ? "#ffffff" : color;
  fillRoundedRectangle(
    context,
    bodyColor,
    fighter.x - scene.fighterHalfWidth,
    top,
    2 * scene.fighterHalfWidth,
    scene.fighterHeight,
  );
  for (const offset of [10, 130]) {
    fillRoundedRectangle(
      context,
      "#0d111c",
      fighter.x + facing * offset - 28,
      top + 150,
      56,
      120,
    );
  }
  if (fighter.isAttacking) {
    fillRoundedRectangle(
      context,
      color,
      fighter.x + facing * 420 - 260,
      top + 360,
      520,
      90,
    );
    fillRoundedRectangle(
      context,
      "#ffffff",
      fighter.x + facing * 700 - 110,
      top + 295,
      220,
      220,
    );
  }
  context.textAlign = "center";
  context.fillStyle = color;
  context.fillText(getSeatName(seat), fighter.x, top - 110);
  context.globalAlpha = 1;
}

export function drawTimeline(
  context: CanvasRenderingContext2D,
  match: Match,
): void {
  const { width, height } = resizeCanvas(context);
  const endMs = match.stats.isClosed
    ? (match.samples.at(-1)?.timeMs ?? 0)
    : performance.now();
  const convertTimeToX = (timeMs: number): number =>
    width * (1 - (endMs - timeMs) / HISTORY_MS);
  const drawBar = (color: string, timeMs: number, frameCount: number): void => {
    context.fillStyle = color;
    context.fillRect(
      convertTimeToX(timeMs),
      height,
      2,
      (-height * frameCount) / PREDICTION_WINDOW_FRAMES,
    );
  };
  context.clearRect(0, 0, width, height);
  for (const sample of match.samples) {
    drawBar(
      sample.isFrozen ? "#e8ecf6" : "#3b4a78",
      sample.timeMs,
      sample.predictedFrameCount,
    );
  }
  for (const sample of match.samples) {
    drawBar("#fbbf24", sample.timeMs, sample.rollbackDepthFrames);
  }
  for (const failover of match.failovers) {
    drawBar("#f43f5e", failover.timeMs, PREDICTION_WINDOW_FRAMES);
  }
  context.fillStyle = "#9aa4bf44";
  context.fillRect(0, 0, width, 1);
  context.fillRect(0, height / 2, width, 1);
  drawCaption(context, `${PREDICTION_WINDOW_FRAMES} frames`, 0, 13);
}

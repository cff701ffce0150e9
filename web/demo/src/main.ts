// Connects the page's controls to a match and shows its state.
import { Framelog, GatewayTransport } from "framelog-client";
import { Arena, type Scene } from "./arena.js";
import {
  type Server,
  type Ticket,
  createMatch,
  killServer,
  listBotHashes,
  listServers,
} from "./backend.js";
import { Controls, describeButtons } from "./controls.js";
import {
  SEAT_COLORS,
  drawArena,
  drawTimeline,
  getSeatName,
} from "./drawing.js";
import { ImpairedTransport, type Impairment } from "./impaired-transport.js";
import { Match, PREDICTION_WINDOW_FRAMES } from "./match.js";
import {
  BACKEND_RESTARTED,
  BACKEND_UNREACHABLE,
  PAGE_ERROR,
  SERVERS_UNAVAILABLE,
  describeStatus,
} from "./messages.js";

const POLL_INTERVAL_MS = 250;
const TICK_HZ = 60;
const RETRY_INTERVAL_MS = 500;
const COUNTDOWN_S = 3;
const INITIAL_FIGURES = {
  "time-left": "",
  protocol: "–",
  rtt: "–",
  confirmed: "0",
  "confirmed-input": "–",
  "rollback-depth": "–",
  freezes: "0",
  missed: "0",
};

interface CurrentMatch {
  match: Match;
  ticket: Ticket;
  gateways: GatewayTransport;
  botHashes: string[];
}

const controls = new Controls();
const impairment: Impairment = { addedRttMs: 0, lossProbability: 0 };
let servers: Server[] = [];
let current: CurrentMatch | undefined;
/** The status while there is no current match. */
let startStatus = "";
let isBackendReachable = true;
let hasPageError = false;

function findElement<Type extends HTMLElement>(
  id: string,
  type: new () => Type,
): Type {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new Error(`the page has no ${type.name} with the id ${id}`);
  }
  return element;
}

function findContext(id: string): CanvasRenderingContext2D {
  return findElement(id, HTMLCanvasElement).getContext(
    "2d",
  ) as CanvasRenderingContext2D;
}

function setText(element: HTMLElement | string, text: string | number): void {
  const target =
    typeof element === "string" ? findElement(element, HTMLElement) : element;
  if (target.textContent !== String(text)) {
    target.textContent = String(text);
  }
}

function getListItem(listId: string, index: number): HTMLLIElement {
  const list = findElement(listId, HTMLOListElement);
  return (list.children[index] ??
    list.appendChild(document.createElement("li"))) as HTMLLIElement;
}

function showError(error: unknown): void {
  console.error(error);
  hasPageError = true;
  setText("status", PAGE_ERROR);
}

function findServerIndex(address: string | undefined): number {
  return servers.findIndex((server) => server.clientAddress === address);
}

function bindSlider(
  id: string,
  unit: string,
  applyValue: (value: number) => void,
): void {
  const slider = findElement(id, HTMLInputElement);
  const handleInput = (): void => {
    applyValue(slider.valueAsNumber);
    setText(`${id}-value`, `${slider.value} ${unit}`);
  };
  slider.oninput = handleInput;
  handleInput();
}

function bindButton(id: string, handleClick: () => Promise<void>): void {
  const button = findElement(id, HTMLButtonElement);
  button.onclick = () => {
    // Space would activate a focused button again.
    button.blur();
    handleClick().catch(showError);
  };
}

function waitForDelay(delayMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

async function createMatchWithRetry(): Promise<Ticket> {
  for (;;) {
    try {
      return await createMatch();
    } catch (error) {
      console.warn("cannot create a match:", error);
      startStatus = SERVERS_UNAVAILABLE;
      await waitForDelay(RETRY_INTERVAL_MS);
    }
  }
}

async function playMatch(
  framelog: Framelog,
  arenaModule: WebAssembly.Module,
): Promise<void> {
  current?.match.leave();
  current = undefined;
  clearFigures();
  hasPageError = false;
  startStatus = "Creating a match…";
  const newMatchButton = findElement("new-match", HTMLButtonElement);
  newMatchButton.disabled = true;
  const ticket = await createMatchWithRetry();
  renderTimeLeft(ticket.frameLimit);
  // The room starts when its last seat is claimed, so the countdown precedes the connection.
  for (let remainingS = COUNTDOWN_S; remainingS > 0; remainingS--) {
    startStatus = `Starting in ${remainingS}…`;
    await waitForDelay(1000);
  }
  newMatchButton.disabled = false;
  const gateways = new GatewayTransport({
    getGatewayUrl: (address) => servers[findServerIndex(address)]?.gatewayUrl,
  });
  const session = framelog.connect(ticket.token, {
    transport: new ImpairedTransport(gateways, impairment),
    predictionWindowFrames: PREDICTION_WINDOW_FRAMES,
  });
  const match = new Match(
    session,
    new Arena(arenaModule, session.info.seatCount, session.info.slotCount),
    controls,
  );
  controls.clearTaps();
  current = { match, ticket, gateways, botHashes: [] };
  await match.play();
}

async function killLeader(): Promise<void> {
  const index = findServerIndex(current?.match.leaderAddress);
  const leader = servers[index];
  if (leader) {
    leader.isRunning = false;
    current?.match.recordKill(leader.clientAddress);
    await killServer(index).catch((error: unknown) => {
      console.warn(`cannot kill server ${index}:`, error);
      current?.match.failovers.pop();
      isBackendReachable = false;
    });
  }
}

async function pollBackend(): Promise<void> {
  for (;;) {
    try {
      servers = await listServers();
      const ended =
        current?.match.stats.state === "ended" ? current : undefined;
      if (ended && ended.botHashes.length < SEAT_COLORS.length - 1) {
        ended.botHashes = await listBotHashes(ended.ticket.roomId);
      }
      isBackendReachable = true;
    } catch {
      isBackendReachable = false;
    }
    await waitForDelay(POLL_INTERVAL_MS);
  }
}

/** A restarted `framelog play` has new servers, which do not know the match. */
function isFromPreviousBackend({ leaderAddress }: Match): boolean {
  return leaderAddress !== undefined && findServerIndex(leaderAddress) < 0;
}

function getStatus(): string {
  if (hasPageError) {
    return PAGE_ERROR;
  }
  if (!isBackendReachable) {
    return BACKEND_UNREACHABLE;
  }
  if (
    current &&
    !current.match.stats.isClosed &&
    isFromPreviousBackend(current.match)
  ) {
    return BACKEND_RESTARTED;
  }
  return current
    ? describeStatus(current.match, current.botHashes)
    : startStatus;
}

function describeFailover(match?: Match): string {
  const failover = match?.failovers.at(-1);
  if (!failover || findServerIndex(failover.killedAddress) < 0) {
    return "Sends SIGKILL to the process. It restarts after 4 s.";
  }
  const {
    killedAddress,
    takeoverTimeMs,
    longestGapMs,
    freezeCount,
    missedCount,
  } = failover;
  const killedText = `Killed server ${findServerIndex(killedAddress)}.`;
  const effectText = `Confirmations paused for ${Math.round(longestGapMs)} ms: ${freezeCount} frozen ticks, ${missedCount} missed inputs.`;
  return `${killedText} ${takeoverTimeMs === undefined ? "Waiting for a new leader…" : effectText}`;
}

function renderScene(predicted: Scene, confirmed: Scene): void {
  drawArena(findContext("arena"), predicted, confirmed);
  confirmed.fighters.forEach(({ damage, knockoutCount, fallCount }, seat) => {
    const item = getListItem("scores", seat);
    item.style.borderTopColor = SEAT_COLORS[seat] ?? "";
    setText(
      item,
      `${getSeatName(seat)} · ${damage}% damage\nKnockouts ${knockoutCount} · Falls ${fallCount}`,
    );
  });
}

function renderServers(match?: Match): void {
  const leaderIndex = match?.stats.isClosed
    ? -1
    : findServerIndex(match?.leaderAddress);
  servers.forEach((server, index) => {
    const item = getListItem("servers", index);
    item.dataset.role = !server.isRunning
      ? "down"
      : index === leaderIndex
        ? "leader"
        : "follower";
    setText(item, `Server ${index}`);
  });
  findElement("kill", HTMLButtonElement).disabled =
    servers[leaderIndex]?.isRunning !== true;
  setText("failover", describeFailover(match));
}

function renderTimeLeft(remainingFrameCount: number): void {
  const remainingS = Math.ceil(remainingFrameCount / TICK_HZ);
  setText(
    "time-left",
    `${Math.floor(remainingS / 60)}:${String(remainingS % 60).padStart(2, "0")}`,
  );
}

function clearFigures(): void {
  Object.entries(INITIAL_FIGURES).forEach(([id, text]) => setText(id, text));
  findElement("rollback-meter", HTMLMeterElement).value = 0;
  findContext("timeline").reset();
}

function renderMatch({ match, ticket, gateways }: CurrentMatch): void {
  renderScene(
    match.arena.describeScene(),
    match.arena.describeScene(match.confirmedSlot),
  );
  drawTimeline(findContext("timeline"), match);
  renderTimeLeft(ticket.frameLimit - match.confirmedFrameCount);
  setText("protocol", gateways.getProtocol(match.leaderAddress ?? "") ?? "–");
  setText("rtt", `${Math.round(match.stats.rttMs)} ms`);
  setText("confirmed", match.confirmedFrameCount);
  setText("confirmed-input", describeButtons(match.confirmedButtons));
  const depthFrames = match.getMaxRollbackDepth();
  setText(
    "rollback-depth",
    `${depthFrames} of ${PREDICTION_WINDOW_FRAMES} frames`,
  );
  findElement("rollback-meter", HTMLMeterElement).value =
    depthFrames / PREDICTION_WINDOW_FRAMES;
  setText("freezes", match.freezeCount);
  setText("missed", match.missedCount);
}

function renderFrame(initialScene: Scene): void {
  if (current) {
    renderMatch(current);
  } else {
    renderScene(initialScene, initialScene);
  }
  renderServers(current?.match);
  setText("status", getStatus());
  requestAnimationFrame(() => renderFrame(initialScene));
}

async function startPage(): Promise<void> {
  bindSlider("lag", "ms", (value) => (impairment.addedRttMs = value));
  bindSlider(
    "loss",
    "%",
    (value) => (impairment.lossProbability = value / 100),
  );
  const [framelog, arenaModule] = await Promise.all([
    Framelog.load(),
    WebAssembly.compileStreaming(fetch("arena.wasm")),
  ]);
  bindButton("new-match", () => playMatch(framelog, arenaModule));
  bindButton("kill", killLeader);
  renderFrame(new Arena(arenaModule, SEAT_COLORS.length, 0).describeScene());
  await Promise.all([pollBackend(), playMatch(framelog, arenaModule)]);
}

startPage().catch(showError);

// Connects the page's controls to a match and shows its state.
import { Framelog, GatewayTransport, type SessionState } from "framelog-client";
import { Arena } from "./arena.js";
import {
  type Server,
  type Ticket,
  createMatch,
  killServer,
  listBotHashes,
  listServers,
} from "./backend.js";
import {
  SEAT_COLORS,
  drawArena,
  drawTimeline,
  getSeatName,
} from "./drawing.js";
import { ImpairedTransport, type Impairment } from "./impaired-transport.js";
import { Keyboard } from "./keyboard.js";
import { Match } from "./match.js";

const POLL_INTERVAL_MS = 250;
const TICK_HZ = 60;
const STATUS_BY_STATE: Partial<Record<SessionState, string>> = {
  joining: "Joining…",
  waiting: "Waiting for the other players…",
  catchingUp: "Catching up…",
  interrupted: "No server answers. The match resumes when two are back.",
  ended: "Match over.",
};

interface CurrentMatch {
  match: Match;
  ticket: Ticket;
  gateways: GatewayTransport;
  botHashes: string[];
}

const keyboard = new Keyboard();
const impairment: Impairment = { addedRttMs: 0, lossProbability: 0 };
let servers: Server[] = [];
let current: CurrentMatch | undefined;
let errorText: string | undefined;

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
  errorText = `Error: ${error instanceof Error ? error.message : String(error)}`;
  setText("status", errorText);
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
  // A focused slider would take the arrow keys from the game.
  slider.onpointerup = () => slider.blur();
  handleInput();
}

async function playMatch(
  framelog: Framelog,
  arenaModule: WebAssembly.Module,
): Promise<void> {
  const ticket = await createMatch();
  const gateways = new GatewayTransport({
    getGatewayUrl: (address) => servers[findServerIndex(address)]?.gatewayUrl,
  });
  const session = framelog.connect(ticket.token, {
    transport: new ImpairedTransport(gateways, impairment),
  });
  const match = new Match(
    session,
    new Arena(arenaModule, session.info.seatCount, session.info.slotCount),
    keyboard,
  );
  current?.match.leave();
  current = { match, ticket, gateways, botHashes: [] };
  errorText = undefined;
  await match.play();
}

async function killLeader(): Promise<void> {
  const index = findServerIndex(current?.match.leaderAddress);
  const leader = servers[index];
  if (leader) {
    leader.isRunning = false;
    current?.match.recordKill(leader.clientAddress);
    await killServer(index);
  }
}

async function pollBackend(): Promise<void> {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    servers = await listServers();
    const ended = current?.match.stats.state === "ended" ? current : undefined;
    if (ended && ended.botHashes.length < SEAT_COLORS.length - 1) {
      ended.botHashes = await listBotHashes(ended.ticket.roomId);
    }
  }
}

function describeStatus({ match, botHashes }: CurrentMatch): string {
  if (botHashes.length === 0) {
    return STATUS_BY_STATE[match.stats.state] ?? "";
  }
  const hash = match.arena
    .computeHash(match.confirmedSlot)
    .toString(16)
    .padStart(16, "0");
  const equalCount = botHashes.filter((botHash) => botHash === hash).length;
  return `Match over. ${equalCount} of ${botHashes.length} native bots have your final state hash, ${hash}.`;
}

function describeFailover(match: Match): string {
  const failover = match.failovers.at(-1);
  if (!failover) {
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

function renderMatch(shown: CurrentMatch): void {
  const { match, ticket, gateways } = shown;
  const [predicted, confirmed] = [
    match.arena.describeScene(),
    match.arena.describeScene(match.confirmedSlot),
  ];
  drawArena(findContext("arena"), predicted, confirmed);
  drawTimeline(findContext("timeline"), match);
  confirmed.fighters.forEach(({ damage, knockoutCount, fallCount }, seat) => {
    const item = getListItem("scores", seat);
    item.style.borderTopColor = SEAT_COLORS[seat] ?? "";
    setText(
      item,
      `${getSeatName(seat)} · ${damage}% damage\nKnockouts ${knockoutCount} · Falls ${fallCount}`,
    );
  });
  const leaderIndex = match.stats.isClosed
    ? -1
    : findServerIndex(match.leaderAddress);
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
  const remainingS = Math.ceil(
    (ticket.frameLimit - match.confirmedFrameCount) / TICK_HZ,
  );
  setText("status", errorText ?? match.problem ?? describeStatus(shown));
  setText("failover", describeFailover(match));
  setText(
    "time-left",
    `${Math.floor(remainingS / 60)}:${String(remainingS % 60).padStart(2, "0")}`,
  );
  setText("protocol", gateways.getProtocol(match.leaderAddress ?? "") ?? "–");
  setText("rtt", `${Math.round(match.stats.rttMs)} ms`);
  setText("confirmed", match.confirmedFrameCount);
  setText("rollbacks", match.rollbackCount);
  setText("freezes", match.freezeCount);
  setText("missed", match.missedCount);
}

function renderFrame(): void {
  if (current) {
    renderMatch(current);
  }
  requestAnimationFrame(renderFrame);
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
  servers = await listServers();
  findElement("new-match", HTMLButtonElement).onclick = () =>
    playMatch(framelog, arenaModule).catch(showError);
  findElement("kill", HTMLButtonElement).onclick = () =>
    killLeader().catch(showError);
  renderFrame();
  await Promise.all([pollBackend(), playMatch(framelog, arenaModule)]);
}

startPage().catch(showError);

// The text over the arena. Each error says what happened and what the player can do next.
import type { Failure, SessionState } from "framelog-client";
import type { Fighter } from "./arena.js";
import { getSeatName } from "./drawing.js";
import type { Match } from "./match.js";

const NEXT_STEP = "Press New match to play again.";
export const BACKEND_UNREACHABLE =
  "The demo's program does not answer. If it has stopped, run web/play again; this page reconnects by itself.";
export const BACKEND_RESTARTED = `The demo's program was restarted, which ended this match. ${NEXT_STEP}`;
export const SERVERS_UNAVAILABLE =
  "Too few servers are up for a new match. It starts by itself when they are back, in a few seconds.";
export const PAGE_ERROR =
  "The page could not load or run the game. Reload it to try again; the browser's console has the cause.";

const STATUS_BY_STATE: Partial<Record<SessionState, string>> = {
  joining: "Joining…",
  waiting: "Waiting for the other players…",
  catchingUp: "Catching up…",
  interrupted: "No server answers. The match resumes when two are back.",
};
const CAUSE_BY_FAILURE: Partial<Record<Failure, string>> = {
  seatExpired: "You were away for too long, and the match went on without you.",
  roomEnded: "The match ended while you were away.",
  roomLost: "The match is lost, because two of its servers lost their disks.",
  downlinkTooSlow: "Your network could not keep up. Lower the added loss.",
};

export function describeWinner(fighters: Fighter[]): string {
  const compareFighters = (first: Fighter, second: Fighter): number =>
    first.knockoutCount - second.knockoutCount ||
    second.fallCount - first.fallCount;
  const names = fighters.flatMap((fighter, seat) =>
    fighters.every((other) => compareFighters(fighter, other) >= 0)
      ? [getSeatName(seat)]
      : [],
  );
  const subject = new Intl.ListFormat("en").format(names);
  if (names.length > 1) {
    return `${subject} tie.`;
  }
  return subject === getSeatName(0) ? "You win!" : `${subject} wins.`;
}

export function describeStatus(match: Match, botHashes: string[]): string {
  if (match.desyncFrame !== undefined) {
    return `The players' game states differ at frame ${match.desyncFrame}, which is a bug: please report it. ${NEXT_STEP}`;
  }
  if (match.failure) {
    return `${CAUSE_BY_FAILURE[match.failure] ?? "The connection to the match was lost."} ${NEXT_STEP}`;
  }
  if (match.stats.state !== "ended") {
    return STATUS_BY_STATE[match.stats.state] ?? "";
  }
  const result = `${describeWinner(match.arena.describeScene(match.confirmedSlot).fighters)} ${NEXT_STEP}`;
  if (botHashes.length === 0) {
    return result;
  }
  const hash = match.arena
    .computeHash(match.confirmedSlot)
    .toString(16)
    .padStart(16, "0");
  const equalCount = botHashes.filter((botHash) => botHash === hash).length;
  return `${result}\n${equalCount} of ${botHashes.length} native bots have your final state hash, ${hash}.`;
}

// Commands, seats and the outcome, live in headless Chromium and through a failover.
import assert from "node:assert/strict";
import { test } from "node:test";
import { openBlankPage, startCluster, startDemo } from "./support.js";

interface PlayerOptions {
  token: string;
  gatewayUrls: Record<string, string>;
}

interface PlayerResult {
  /** Each command's frame, seat and text. */
  commands: string[];
  /** Each seat event's kind and seat, each pause, and any failure. */
  events: string[];
  metadata: string | undefined;
  firstSeatRttMs: number | undefined;
}

/** Runs in the page. It sends one command, and submits an outcome once the backend's command is confirmed. */
async function playMatch(options: PlayerOptions): Promise<PlayerResult> {
  const { Framelog, GatewayTransport } = await import("framelog-client");
  const transport = new GatewayTransport({
    getGatewayUrl: (address) => options.gatewayUrls[address],
  });
  const session = (await Framelog.load()).connect(options.token, { transport });
  const [commands, events]: [string[], string[]] = [[], []];
  session.sendCommand(
    session.info.localSeats[0] ?? 0,
    new TextEncoder().encode("pick"),
  );
  session.setReady();
  while (!session.getStats().isClosed) {
    await new Promise((resolve) => setTimeout(resolve, 16));
    session.advance();
    for (const request of session.pollRequests()) {
      for (const { seat, payload } of request.kind === "confirmFrame"
        ? request.commands
        : []) {
        commands.push(
          `${request.frame} ${seat} ${new TextDecoder().decode(payload)}`,
        );
        console.log(`${commands.length} commands`);
        if (seat === "backend") {
          session.submitOutcome(request.frame, "draw");
        }
      }
    }
    for (const event of session.pollEvents()) {
      if ("seat" in event) {
        events.push(`${event.kind} ${event.seat}`);
      } else if (event.kind === "failed") {
        events.push(event.failure);
      } else if (event.kind === "paused" || event.kind === "unpaused") {
        events.push(event.kind);
        console.log(`${event.kind} ${session.info.localSeats[0]}`);
      }
    }
  }
  const result = {
    commands,
    events,
    metadata: session.getMetadata(),
    firstSeatRttMs: session.getSeatStats(0)?.rttMs,
  };
  session.close();
  return result;
}

await test("commands, a backfill and the outcome reach browser players through a failover", async () => {
  const [demo, cluster] = await Promise.all([startDemo(7), startCluster()]);
  try {
    const page = await openBlankPage(demo);
    const startPlayer = (token: string): Promise<PlayerResult> =>
      page.evaluate(playMatch, { token, gatewayUrls: cluster.gatewayUrls });
    const waitForCommands = (count: number): Promise<unknown> =>
      page.waitForEvent(
        "console",
        (message) => message.text() === `${count} commands`,
      );
    const room = await cluster.callApi<{
      room_id: string;
      tokens: [string, string];
    }>("", {
      seat_count: 2,
      tick_hz: 60,
      input_bytes: 1,
      metadata: "dōjō",
      features: [
        "commands",
        "ready_signal",
        "backfill",
        "outcomes",
        "seat_stats",
      ],
    });
    const path = `/${room.room_id}`;
    const [first, kicked] = [
      startPlayer(room.tokens[0]),
      startPlayer(room.tokens[1]),
    ];
    await waitForCommands(2);
    const { leader } = await cluster.callApi<{ leader: { server_id: number } }>(
      `${path}/seats/1/kick`,
      {},
    );
    cluster.killServer(leader.server_id);
    assert.equal((await kicked).events.at(-1), "kicked");
    const { token } = await cluster.callApi<{ token: string }>(
      `${path}/seats/1/tokens`,
      { backfill: true },
    );
    const successor = startPlayer(token);
    await waitForCommands(3);
    await Promise.all([
      page.waitForEvent("console", (message) => message.text() === "paused 0"),
      cluster.callApi(`${path}/pause`, {}),
    ]);
    await cluster.callApi(`${path}/resume`, {});
    const { frame } = await cluster.callApi<{ frame: number }>(
      `${path}/commands`,
      { payload: "time" },
    );

    const result = await first;
    assert.deepEqual(result.commands, (await successor).commands);
    assert.deepEqual(result.commands.slice(3), [`${frame} backend time`]);
    assert.deepEqual(
      result.events.filter((event) =>
        /^seat(Joined|Ready|Left) 1$/.test(event),
      ),
      [
        "seatJoined 1",
        "seatReady 1",
        "seatLeft 1",
        "seatJoined 1",
        "seatReady 1",
      ],
    );
    assert.ok(result.events.includes("paused"));
    assert.equal(result.metadata, "dōjō");
    assert.notEqual(result.firstSeatRttMs, undefined);
    const { outcome } = await cluster.callApi<{ outcome: unknown }>(
      `${path}/result`,
    );
    assert.deepEqual(outcome, {
      frame,
      text: "draw",
      decided_by: "players",
      agreeing_seats: [0, 1],
      differing_seats: [],
      silent_seats: [],
    });
  } finally {
    await Promise.all([demo.stop(), cluster.stop()]);
  }
});

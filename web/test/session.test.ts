// The package's own API: offline in Node.js, and live in headless Chromium.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import {
  Framelog,
  FramelogError,
  GatewayTransport,
  type Session,
  type SessionEvent,
} from "framelog-client";
import { WEB_DIRECTORY, openBlankPage, startDemo } from "./support.js";

const framelog = await Framelog.load(
  await readFile(`${WEB_DIRECTORY}dist/framelog.wasm`),
);

/** Plays a game that sums its inputs, and returns the sum. With `isDeterministic` false it ignores loads. */
function runSyncTest(session: Session, isDeterministic: boolean): number {
  const slots: number[] = [];
  let state = 0;
  for (let input = 1; input <= 20; input++) {
    session.addLocalInput(1, Uint8Array.of(0, input));
    session.advance();
    for (const request of session.pollRequests()) {
      if (request.kind === "saveState") {
        slots[request.slot] = state;
      } else if (request.kind === "loadState" && isDeterministic) {
        state = slots[request.slot] ?? NaN;
      } else if (request.kind === "advanceFrame") {
        const input = request.inputs[1];
        state += input instanceof Uint8Array ? Number(input[1]) : 0;
      } else if (request.kind === "reportChecksum") {
        session.reportChecksum(
          request.frame,
          BigInt(slots[request.slot] ?? NaN),
        );
      }
    }
  }
  return state;
}

await test("a synctest finds a game that does not restore its state", () => {
  const session = framelog.createSyncTest(2, 2, 3);
  assert.deepEqual(
    [session.info.seatCount, session.info.inputBytes, session.info.localSeats],
    [2, 2, [0, 1]],
  );
  assert.equal(runSyncTest(session, true), 210);
  assert.throws(() => runSyncTest(framelog.createSyncTest(2, 2, 3), false), {
    code: "syncTestFailed",
  });
});

await test("invalid arguments throw errors that name them", () => {
  const transport = {
    onDatagram: () => undefined,
    send: () => undefined,
    close: () => undefined,
  };
  assert.throws(() => framelog.connect("é", { transport }), /token/);
  assert.throws(
    () => framelog.connect("", { transport, inputDelayFrames: -1 }),
    /inputDelayFrames/,
  );
  assert.throws(
    () => framelog.openReplay(new Uint8Array(3_000_000)),
    FramelogError,
  );
  const session = framelog.createSyncTest(1, 1, 1);
  assert.throws(() => session.addLocalInput(0.5, Uint8Array.of(1)), /seat/);
  assert.throws(() => session.addLocalInput(0, new Uint8Array()), /0 bytes/);
  session.close();
  session.close();
  assert.throws(() => session.advance(), /closed/);
});

interface ResumeResult {
  firstEvents: SessionEvent[];
  secondEvents: SessionEvent[];
  checkpointFrame: number;
  resumedFrames: number[];
  ownInputCount: number;
}

/** Runs in the page. A second session resumes from an old checkpoint of the first, and reports wrong checksums. */
async function resumeFromCheckpoint(): Promise<ResumeResult> {
  const { Framelog, GatewayTransport } = await import("framelog-client");
  const framelog = await Framelog.load();
  const servers = (await (await fetch("/demo/servers")).json()) as {
    clientAddress: string;
    gatewayUrl: string;
  }[];
  const { token } = (await (
    await fetch("/demo/matches", { method: "POST" })
  ).json()) as { token: string };
  const result: ResumeResult = {
    firstEvents: [],
    secondEvents: [],
    checkpointFrame: 0,
    resumedFrames: [],
    ownInputCount: 0,
  };
  const connect = (options: { checkpoint?: Uint8Array }): Session => {
    const getGatewayUrl = (address: string): string | undefined =>
      servers.find((server) => server.clientAddress === address)?.gatewayUrl;
    return framelog.connect(token, {
      transport: new GatewayTransport({ getGatewayUrl }),
      ...options,
    });
  };
  const first = connect({});
  let second: Session | undefined;
  let checkpoint: Uint8Array | undefined;
  while (second?.getStats().isClosed !== true) {
    await new Promise(requestAnimationFrame);
    const { confirmedFrameCount } = first.advance();
    Array.from(first.pollRequests());
    result.firstEvents.push(...first.pollEvents());
    if (confirmedFrameCount >= 30 && !checkpoint) {
      [checkpoint, result.checkpointFrame] = [
        first.createCheckpoint(),
        confirmedFrameCount,
      ];
    } else if (confirmedFrameCount >= 90 && checkpoint) {
      second ??= connect({ checkpoint });
    }
    second?.addLocalInput(0, Uint8Array.of(2));
    second?.advance();
    for (const request of second?.pollRequests() ?? []) {
      if (request.kind === "confirmFrame") {
        result.resumedFrames.push(request.frame);
        result.ownInputCount += Number(request.inputs[0]?.[0] === 2);
      } else if (request.kind === "reportChecksum") {
        second?.reportChecksum(request.frame, 0n);
      }
    }
    result.secondEvents.push(...(second?.pollEvents() ?? []));
  }
  return result;
}

await test("a second session resumes from a checkpoint, takes the seat and is told of its desync", async () => {
  const demo = await startDemo(6);
  try {
    const page = await openBlankPage(demo);
    const result = await page.evaluate(resumeFromCheckpoint);
    const expectedFrames = [...Array(360).keys()].slice(result.checkpointFrame);
    assert.deepEqual(result.resumedFrames, expectedFrames);
    assert.ok(result.ownInputCount > 0);
    assert.equal(
      result.firstEvents.find((event) => event.kind === "failed")?.failure,
      "superseded",
    );
    assert.deepEqual(
      result.secondEvents.find((event) => event.kind === "desync")
        ?.minoritySeats,
      [0],
    );
    assert.deepEqual(result.secondEvents.at(-1), {
      kind: "ended",
      frameCount: 360,
    });
  } finally {
    await demo.stop();
  }
});

await test("loading from a file URL says to pass the bytes", async () => {
  await assert.rejects(Framelog.load(), /pass the file's bytes/);
});

await test("a server without a gateway URL is reported once", (context) => {
  const warn = context.mock.method(console, "warn", () => undefined);
  const transport = new GatewayTransport({ getGatewayUrl: () => undefined });
  transport.send("192.0.2.1:7700", Uint8Array.of(1));
  transport.send("192.0.2.1:7700", Uint8Array.of(2));
  assert.equal(warn.mock.callCount(), 1);
  assert.match(String(warn.mock.calls[0]?.arguments[0]), /192\.0\.2\.1:7700/);
});

// The demo page's layout, input and error recovery. Each step waits for a state of the page, never for a duration.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import type { BrowserContextOptions, Page } from "playwright-core";
import { openBlankPage, startDemo } from "./support.js";

const PHONE = {
  viewport: { width: 390, height: 664 },
  deviceScaleFactor: 2,
  hasTouch: true,
  isMobile: true,
};
const LAPTOP = { viewport: { width: 1366, height: 650 } };
const demo = await startDemo(3600);

async function createPage(
  context: TestContext,
  options: BrowserContextOptions,
): Promise<Page> {
  const page = await demo.browser.newPage(options);
  page.setDefaultTimeout(60_000);
  context.after(() => page.close());
  return page;
}

async function waitForText(
  page: Page,
  id: string,
  pattern: RegExp,
): Promise<void> {
  await page.locator(`#${id}`, { hasText: pattern }).waitFor();
}

async function waitForMatch(page: Page): Promise<void> {
  await page.locator("#kill:enabled").waitFor();
  await page.locator("#status").waitFor({ state: "hidden" });
}

async function assertKeyIsConfirmed(
  page: Page,
  key: string,
  expectedInput: RegExp,
): Promise<void> {
  await page.keyboard.down(key);
  await waitForText(page, "confirmed-input", expectedInput);
  await page.keyboard.up(key);
  await waitForText(page, "confirmed-input", /none/);
}

async function assertInViewport(page: Page, ids: string[]): Promise<void> {
  const viewport = page.viewportSize();
  for (const id of ids) {
    const box = await page.locator(`#${id}`).boundingBox();
    assert.ok(
      box &&
        viewport &&
        box.height > 0 &&
        box.x >= 0 &&
        box.y >= 0 &&
        box.x + box.width <= viewport.width &&
        box.y + box.height <= viewport.height,
      `#${id} is outside the viewport: ${JSON.stringify(box)}`,
    );
  }
}

/** Returns the font size in CSS pixels with which a canvas next draws `expectedText`. */
function measureCanvasText(page: Page, expectedText: string): Promise<number> {
  return page.evaluate(
    (expected) =>
      new Promise<number>((resolve) => {
        CanvasRenderingContext2D.prototype.fillText = function (text) {
          if (text === expected) {
            const fontSize = Number(/([\d.]+)px/.exec(this.font)?.[1]);
            resolve(
              (fontSize * this.getTransform().a * this.canvas.clientWidth) /
                this.canvas.width,
            );
          }
        };
      }),
    expectedText,
  );
}

await test("a phone shows the controls and readable names, and two touches are confirmed together", async (context) => {
  const page = await createPage(context, PHONE);
  await page.goto(demo.url);
  await waitForMatch(page);
  await assertInViewport(page, [
    "goal",
    "arena",
    "time-left",
    "touch-controls",
    "kill",
  ]);
  assert.ok((await measureCanvasText(page, "You")) >= 12);

  const devtools = await page.context().newCDPSession(page);
  for (const [names, releaseType] of [
    [["right", "jump"], "touchEnd"],
    [["left", "attack"], "touchCancel"],
    [["drop"], "touchEnd"],
  ] as const) {
    const touchPoints = await Promise.all(
      names.map(async (name, id) => {
        const box = await page.locator(`#touch-${name}`).boundingBox();
        assert.ok(box && Math.min(box.width, box.height) >= 44);
        return { id, x: box.x + box.width / 2, y: box.y + box.height / 2 };
      }),
    );
    await devtools.send("Input.dispatchTouchEvent", {
      type: "touchStart",
      touchPoints,
    });
    await waitForText(
      page,
      "confirmed-input",
      new RegExp(`^${names.join(" \\+ ")}$`),
    );
    await devtools.send("Input.dispatchTouchEvent", {
      type: releaseType,
      touchPoints: [],
    });
    await waitForText(page, "confirmed-input", /none/);
  }
});

await test("a laptop shows the whole page, and no focused control takes a game key", async (context) => {
  const page = await createPage(context, LAPTOP);
  let matchCount = 0;
  page.on("response", (response) => {
    matchCount += Number(response.ok() && response.url().endsWith("/matches"));
  });
  await page.goto(demo.url);
  await waitForMatch(page);
  await assertInViewport(page, [
    "goal",
    "keys",
    "arena",
    "scores",
    "timeline",
    "rollback-depth",
    "kill",
    "loss",
    "missed",
  ]);

  await page.locator("#lag").focus();
  await assertKeyIsConfirmed(page, "ArrowRight", /right/);
  assert.equal(await page.locator("#lag").inputValue(), "40");
  await page.keyboard.press("Home");
  assert.equal(await page.locator("#lag").inputValue(), "0");

  const statuses = await page.locator("#status").evaluateHandle((element) => {
    const texts: string[] = [];
    new MutationObserver(() => texts.push(element.textContent)).observe(
      element,
      { childList: true },
    );
    return texts;
  });
  await Promise.all([
    page.waitForResponse("**/matches"),
    page.locator("#new-match").click(),
  ]);
  await page.locator("#new-match:enabled").waitFor();
  await waitForMatch(page);
  assert.match((await statuses.jsonValue()).join(), /Starting in \d/);
  await assertKeyIsConfirmed(page, "Space", /jump/);
  assert.equal(matchCount, 2);
});

await test("the rollback depth grows with lag, on a fixed scale", async (context) => {
  const page = await createPage(context, LAPTOP);
  await page.goto(demo.url);
  await waitForMatch(page);
  // A round trip of 400 ms is 24 frames.
  await page.locator("#lag").fill("400");
  await waitForText(page, "rollback-depth", /^(2[4-9]|30) of 30 frames$/);
});

await test("the winner has the most knockouts, and then the fewest falls", async (context) => {
  const page = await openBlankPage(demo);
  context.after(() => page.close());
  const texts = await page.evaluate(async (url) => {
    const { describeWinner } = (await import(url)) as {
      describeWinner: (fighters: object[]) => string;
    };
    const fallCounts = [3, 1, 1, 0];
    return [
      [2, 1, 1, 0],
      [2, 2, 1, 0],
      [0, 2, 2, 1],
    ].map((knockoutCounts) =>
      describeWinner(
        knockoutCounts.map((knockoutCount, seat) => ({
          knockoutCount,
          fallCount: fallCounts[seat],
        })),
      ),
    );
  }, `${demo.url}messages.js`);
  assert.deepEqual(texts, ["You win!", "Bot 1 wins.", "Bot 1 and Bot 2 tie."]);
});

await test("the server panel resumes after failed polls", async (context) => {
  const page = await createPage(context, LAPTOP);
  await page.route("**/demo/servers", (route) => route.abort());
  await page.goto(demo.url);
  await waitForText(page, "status", /run web\/play again/);
  await page.unrouteAll();
  await waitForMatch(page);
  assert.equal(await page.locator("#servers li").count(), 3);
});

await test("a failed download names the next step", async (context) => {
  const page = await createPage(context, LAPTOP);
  await page.route("**/arena.wasm", (route) => route.abort());
  await page.goto(demo.url);
  await waitForText(page, "status", /Reload it/);
});

await test("a failed script download names the next step", async (context) => {
  const page = await createPage(context, LAPTOP);
  await page.route("**/match.js", (route) => route.abort());
  await page.goto(demo.url);
  await waitForText(page, "status", /Reload it/);
});

await test("a touch starts no gesture, and a slide changes the button", async (context) => {
  const page = await createPage(context, PHONE);
  await page.goto(demo.url);
  await waitForMatch(page);
  const preventedFlags = await page.evaluateHandle(() => {
    const flags: boolean[] = [];
    addEventListener("touchstart", (event) =>
      flags.push(event.defaultPrevented),
    );
    return flags;
  });
  const devtools = await page.context().newCDPSession(page);
  for (const [type, name] of [
    ["touchStart", "left"],
    ["touchMove", "right"],
  ] as const) {
    const box = await page.locator(`#touch-${name}`).boundingBox();
    assert.ok(box);
    await devtools.send("Input.dispatchTouchEvent", {
      type,
      touchPoints: [{ x: box.x + box.width / 2, y: box.y + box.height / 2 }],
    });
    await waitForText(page, "confirmed-input", new RegExp(`^${name}$`));
  }
  assert.deepEqual(await preventedFlags.jsonValue(), [true]);
});

await test("a slider agrees with its label after going back", async (context) => {
  const page = await createPage(context, LAPTOP);
  await page.goto(demo.url);
  await page.locator("#lag").fill("200");
  await page.goto(`${demo.url}style.css`);
  await page.goBack();
  await waitForMatch(page);
  assert.equal(
    await page.locator("#lag-value").textContent(),
    `${await page.locator("#lag").inputValue()} ms`,
  );
});

await test("the countdown of a new match shows none of the previous figures", async (context) => {
  const page = await createPage(context, LAPTOP);
  await page.goto(demo.url);
  await waitForText(page, "time-left", /^59:/);
  await page.locator("#new-match").click();
  const figures = await page.waitForFunction(() => {
    const [status, ...texts] = ["status", "time-left", "confirmed", "rtt"].map(
      (id) => document.getElementById(id)?.textContent,
    );
    return status?.startsWith("Starting in") && texts;
  });
  assert.deepEqual(await figures.jsonValue(), ["60:00", "0", "–"]);
});

await test("a restart of the demo's program names the next step", async (context) => {
  const page = await createPage(context, LAPTOP);
  await page.goto(demo.url);
  await waitForMatch(page);
  await page.locator("#kill").click();
  await waitForText(page, "failover", /Killed server \d/);
  const newServer = {
    clientAddress: "127.0.0.1:1",
    gatewayUrl: "http://127.0.0.1:1",
    isRunning: true,
  };
  await page.route("**/demo/servers", (route) =>
    route.fulfill({ json: [newServer] }),
  );
  await waitForText(page, "status", /restarted.*Press New match/);
  await waitForText(page, "failover", /^Sends SIGKILL/);
});

for (const action of ["New match", "a reload"]) {
  await test(`${action} with two servers down starts a match when they are back`, async (context) => {
    const page = await createPage(context, LAPTOP);
    await page.goto(demo.url);
    await waitForMatch(page);
    const killServers = (): Promise<Response[]> =>
      Promise.all(
        [0, 1].map((index) =>
          fetch(`${demo.url}demo/servers/${index}/kill`, {
            method: "POST",
            headers: { Origin: new URL(demo.url).origin },
          }),
        ),
      );
    await killServers();
    // Restarted servers are killed again until the page has received the 503.
    const timer = setInterval(() => void killServers(), 20);
    try {
      await (action === "New match"
        ? page.locator("#new-match").click()
        : page.reload());
      await waitForText(page, "status", /Too few servers are up/);
    } finally {
      clearInterval(timer);
    }
    await waitForMatch(page);
    await assertKeyIsConfirmed(page, "KeyX", /attack/);
  });
}

await demo.stop();

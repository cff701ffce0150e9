// The demo page in Firefox, and in hidden and suspended tabs. These tests use Puppeteer, which drives a stock Firefox
// and lets a background tab be hidden.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { type Page, launch } from "puppeteer-core";
import { findBrowser, startPlayground } from "./support.js";

const TIMEOUT_MS = 90_000;
const RECONNECT_WINDOW_MS = 20_000;
const THROTTLING_FLAGS = [
  "--disable-background-timer-throttling",
  "--disable-backgrounding-occluded-windows",
  "--disable-renderer-backgrounding",
];

async function waitForPattern(
  readText: () => Promise<string>,
  pattern: RegExp,
): Promise<void> {
  const deadlineMs = Date.now() + TIMEOUT_MS;
  let text;
  while (!pattern.test((text = await readText()))) {
    assert.ok(
      Date.now() < deadlineMs,
      `"${text}" does not match ${pattern.source}`,
    );
    await setTimeout(50);
  }
}

function waitForText(page: Page, id: string, pattern: RegExp): Promise<void> {
  return waitForPattern(
    () => page.$eval(`#${id}`, (element) => element.textContent),
    pattern,
  );
}

function waitForBackend(
  page: Page,
  path: string,
  pattern: RegExp,
): Promise<void> {
  return waitForPattern(
    async () => (await fetch(`${page.url()}demo/${path}`)).text(),
    pattern,
  );
}

async function openMatch(
  context: TestContext,
  browserName: "chrome" | "firefox",
  matchDurationS: number,
): Promise<Page> {
  const browser = await launch({
    browser: browserName,
    executablePath: findBrowser(browserName),
    // Chromium's sandbox does not start as root, which CI is. Playwright passes this flag by default.
    args: browserName === "chrome" ? ["--no-sandbox"] : [],
    ignoreDefaultArgs: THROTTLING_FLAGS,
  });
  context.after(() => browser.close());
  const playground = await startPlayground(matchDurationS);
  context.after(() => playground.stop());
  const page = await browser.newPage();
  await page.evaluateOnNewDocument(() => {
    const sendRequest = fetch;
    window.fetch = async (...request) => {
      const response = await sendRequest(...request);
      if (response.ok && response.url.endsWith("/matches")) {
        sessionStorage.setItem(
          "roomId",
          ((await response.clone().json()) as { roomId: string }).roomId,
        );
      }
      return response;
    };
    document.addEventListener("resume", () =>
      sessionStorage.setItem("hasResumed", "true"),
    );
  });
  await page.goto(playground.url);
  await waitForText(page, "confirmed", /^[1-9]/);
  return page;
}

async function suspendPage(
  page: Page,
  waitUntilResume: () => Promise<void>,
): Promise<void> {
  const devtools = await page.createCDPSession();
  await devtools.send("Page.setWebLifecycleState", { state: "frozen" });
  await waitUntilResume();
  await devtools.send("Page.setWebLifecycleState", { state: "active" });
  // The page stays hidden until its tab is activated again.
  await (await page.browser().newPage()).bringToFront();
  await page.bringToFront();
}

async function assertFinalResult(page: Page): Promise<void> {
  await waitForText(page, "status", /of 3 native bots/);
  const status = await page.$eval("#status", (element) => element.textContent);
  assert.match(status, /3 of 3 native bots/);
  const rows = await page.$$eval("#scores li", (items) =>
    items.map((item) => item.textContent),
  );
  const scores = rows.map((row) => {
    const [, knockoutCount, fallCount] =
      /Knockouts (\d+) · Falls (\d+)/.exec(row) ?? [];
    return 1000 * Number(knockoutCount) - Number(fallCount);
  });
  const expectedWinners = rows
    .filter((_, seat) => scores[seat] === Math.max(...scores))
    .map((row) => row.split(" · ")[0]);
  assert.deepEqual(status.match(/You|Bot \d/g), expectedWinners);
}

for (const browserName of ["chrome", "firefox"] as const) {
  await test(`${browserName}: a hidden tab releases its keys, and plays on after a failover`, async (context) => {
    const page = await openMatch(context, browserName, 3600);
    await page.keyboard.down("ArrowLeft");
    await waitForText(page, "confirmed-input", /left/);
    const otherPage = await page.browser().newPage();
    await otherPage.bringToFront();
    await page.waitForFunction(() => document.hidden, {
      polling: 50,
      timeout: TIMEOUT_MS,
    });
    await page.$eval("button#kill", (button) => button.click());
    await waitForBackend(page, "servers", /"isRunning":false/);
    await waitForBackend(page, "servers", /("isRunning":true.*){3}/);

    await page.bringToFront();
    await waitForText(page, "failover", /Confirmations paused/);
    await waitForText(page, "confirmed-input", /none/);
    await page.keyboard.down("ArrowRight");
    await waitForText(page, "confirmed-input", /^right$/);
    context.diagnostic(
      await page.$eval(
        "#protocol",
        (element) => `transport: ${element.textContent}`,
      ),
    );
  });
}

await test("firefox: a match names its winner and agrees with the native bots", async (context) => {
  await assertFinalResult(await openMatch(context, "firefox", 8));
});

await test("a tab that is suspended until the bots have finished catches up to their result", async (context) => {
  const page = await openMatch(context, "chrome", 8);
  const roomId = await page.evaluate(
    () => sessionStorage.getItem("roomId") ?? "",
  );
  await suspendPage(page, () =>
    waitForBackend(page, `matches/${roomId}/bot-hashes`, /,.*,/),
  );
  await assertFinalResult(page);
  assert.equal(
    await page.evaluate(() => sessionStorage.getItem("hasResumed")),
    "true",
  );
});

await test("a tab that is suspended past the reconnect window offers a new match", async (context) => {
  const page = await openMatch(context, "chrome", 3600);
  await suspendPage(page, () => setTimeout(1.5 * RECONNECT_WINDOW_MS));
  await waitForText(page, "status", /away for too long.*Press New match/);
  await page.click("#new-match");
  await page.keyboard.down("ArrowRight");
  await waitForText(page, "confirmed-input", /^right$/);
});

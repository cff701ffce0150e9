// The demo page in headless Chromium, against real server processes and native bots.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { startDemo } from "./support.js";

const MATCH_DURATION_S = 14;
const demo = await startDemo(MATCH_DURATION_S);

async function readNumber(page: Page, id: string): Promise<number> {
  return parseFloat(await page.locator(`#${id}`).innerText());
}

async function waitForNumber(
  page: Page,
  id: string,
  minimum: number,
): Promise<void> {
  const isReached = (limit: { id: string; minimum: number }): boolean =>
    parseFloat(document.getElementById(limit.id)?.textContent ?? "") >=
    limit.minimum;
  await page.waitForFunction(isReached, { id, minimum });
}

for (const protocol of ["WebTransport", "WebSocket"]) {
  await test(`a match over ${protocol} survives its leader's death and agrees with the native bots`, async () => {
    const page = await demo.browser.newPage({
      viewport: { width: 1360, height: 900 },
    });
    const errors: Error[] = [];
    page.on("pageerror", (error) => errors.push(error));
    if (protocol === "WebSocket") {
      await page.addInitScript("delete window.WebTransport");
    }
    await page.goto(demo.url);
    await waitForNumber(page, "confirmed", 60);
    assert.equal(await page.locator("#protocol").innerText(), protocol);

    await page.locator("#lag").fill("120");
    await page.locator("#loss").fill("5");
    await page.locator("h1").click();
    await waitForNumber(page, "rtt", 110);
    for (const key of ["ArrowRight", "ArrowUp", "KeyX", "ArrowLeft"]) {
      await page.keyboard.press(key, { delay: 150 });
    }

    const leader = page.locator("#servers [data-role=leader]");
    const killedName = await leader.innerText();
    await page.locator("#kill").click();
    await page
      .locator("#failover", { hasText: "Confirmations paused" })
      .waitFor();
    assert.notEqual(await leader.innerText(), killedName);
    await waitForNumber(
      page,
      "confirmed",
      (await readNumber(page, "confirmed")) + 60,
    );
    assert.equal(await page.locator("#protocol").innerText(), protocol);
    await page
      .locator("#servers [data-role=follower]", { hasText: killedName })
      .waitFor();

    await page.locator("#status", { hasText: "of 3 native bots" }).waitFor();
    assert.match(
      await page.locator("#status").innerText(),
      /3 of 3 native bots have your final state hash/,
    );
    assert.equal(await readNumber(page, "confirmed"), MATCH_DURATION_S * 60);
    assert.ok((await readNumber(page, "rollback-depth")) > 0);
    assert.deepEqual(errors, []);
    await page.close();
  });
}

await test("another web site cannot kill a server", async () => {
  const response = await fetch(`${demo.url}demo/servers/0/kill`, {
    method: "POST",
    headers: { Origin: "http://other.test" },
  });
  assert.equal(response.status, 403);
});

await demo.stop();

// Writes docs/demo.png: the page shortly after a kill.
import { WEB_DIRECTORY, startDemo } from "./support.js";

const demo = await startDemo(180);
try {
  const page = await demo.browser.newPage({
    viewport: { width: 1366, height: 650 },
  });
  await page.goto(demo.url);
  await page.locator("#lag").fill("80");
  await page.locator("#loss").fill("2");
  await page.locator("#kill:enabled").waitFor();
  const playRounds = async (roundCount: number): Promise<void> => {
    for (let round = 0; round < roundCount; round++) {
      for (const key of [
        "ArrowRight",
        "KeyX",
        "ArrowUp",
        "ArrowLeft",
        "KeyX",
      ]) {
        await page.keyboard.press(key, { delay: 190 });
      }
    }
  };
  await playRounds(20);
  await page.locator("#kill").click();
  await playRounds(2);
  await page.screenshot({ path: `${WEB_DIRECTORY}../docs/demo.png` });
} finally {
  await demo.stop();
}

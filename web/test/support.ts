import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { type Browser, type Page, chromium } from "playwright-core";

export const WEB_DIRECTORY = fileURLToPath(new URL("../../", import.meta.url));

export interface Demo {
  url: string;
  browser: Browser;
  stop(): Promise<void>;
}

async function stopProcess(child: ChildProcess): Promise<void> {
  if (child.exitCode === null && child.kill("SIGINT")) {
    await once(child, "exit");
  }
}

/** Starts `framelog play` and a headless Chromium. FRAMELOG and CHROMIUM override where the programs are. */
export async function startDemo(matchDurationS: number): Promise<Demo> {
  const browser = await chromium.launch({
    executablePath:
      process.env.CHROMIUM ??
      execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  });
  const program =
    process.env.FRAMELOG ?? `${WEB_DIRECTORY}../target/debug/framelog`;
  const flags = [
    "--site",
    `${WEB_DIRECTORY}site`,
    "--port=0",
    `--match-duration-s=${matchDurationS}`,
  ];
  const child = spawn(program, ["play", ...flags], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const stop = async (): Promise<void> => {
    await browser.close();
    await stopProcess(child);
  };
  for await (const line of createInterface(child.stdout)) {
    const url = /http:\S+/.exec(line)?.[0];
    if (url !== undefined) {
      return { url, browser, stop };
    }
  }
  await stop();
  throw new Error("framelog play printed no address");
}

/** Opens the demo's page without its script, so that a test can use the package there. */
export async function openBlankPage(demo: Demo): Promise<Page> {
  const page = await demo.browser.newPage();
  await page.route("**/main.js", (route) =>
    route.fulfill({ contentType: "text/javascript", body: "" }),
  );
  await page.goto(demo.url);
  return page;
}

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { type Browser, type Page, chromium } from "playwright-core";

export const WEB_DIRECTORY = fileURLToPath(new URL("../../", import.meta.url));

const PROGRAM =
  process.env.FRAMELOG ?? `${WEB_DIRECTORY}../target/debug/framelog`;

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

/** Returns the path of a browser. CHROMIUM and FIREFOX override it. */
export function findBrowser(name: "chrome" | "firefox"): string {
  const [override, program] =
    name === "chrome"
      ? [process.env.CHROMIUM, "chromium"]
      : [process.env.FIREFOX, "firefox-esr"];
  return (
    override ?? execFileSync("which", [program], { encoding: "utf8" }).trim()
  );
}

/** Starts `framelog play`. FRAMELOG overrides the path of the program. */
export async function startPlayground(
  matchDurationS: number,
): Promise<Omit<Demo, "browser">> {
  const flags = [
    "--site",
    `${WEB_DIRECTORY}site`,
    "--port=0",
    `--match-duration-s=${matchDurationS}`,
  ];
  const child = spawn(PROGRAM, ["play", ...flags], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const stop = (): Promise<void> => stopProcess(child);
  for await (const line of createInterface(child.stdout)) {
    const url = /http:\S+/.exec(line)?.[0];
    if (url !== undefined) {
      return { url, stop };
    }
  }
  await stop();
  throw new Error("framelog play printed no address");
}

/** Starts `framelog play` and a headless Chromium. */
export async function startDemo(matchDurationS: number): Promise<Demo> {
  const browser = await chromium.launch({
    executablePath: findBrowser("chrome"),
  });
  const playground = await startPlayground(matchDurationS).catch(
    async (error: unknown) => {
      await browser.close();
      throw error;
    },
  );
  const stop = async (): Promise<void> => {
    await browser.close();
    await playground.stop();
  };
  return { url: playground.url, browser, stop };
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

export interface Cluster {
  /** By client address. */
  gatewayUrls: Record<string, string>;
  /** Calls a path under /v1/rooms on a server that was not killed, and repeats it while that answers 503. */
  callApi<Reply>(path: string, body?: object): Promise<Reply>;
  /** Returns the API's URL on a server that was not killed. */
  getApiUrl(): string;
  killServer(serverId: number): void;
  stop(): Promise<void>;
}

/** Starts `framelog cluster` with gateways. */
export async function startCluster(...flags: string[]): Promise<Cluster> {
  const child = spawn(PROGRAM, ["cluster", "--gateways", ...flags], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const gatewayUrls: Record<string, string> = {};
  const servers = new Map<number, { pid: number; url: string }>();
  let apiKey = "";
  for await (const line of createInterface(child.stdout)) {
    const [, address, gatewayUrl] =
      /gateway URL for (\S+) is (\S+)/.exec(line) ?? [];
    const [, serverId, pid, url] = /^(\d+) +(\d+) +(\S+)/.exec(line) ?? [];
    apiKey = /Bearer (\w+)/.exec(line)?.[1] ?? apiKey;
    if (address && gatewayUrl) {
      gatewayUrls[address] = gatewayUrl;
    } else if (url) {
      servers.set(Number(serverId), { pid: Number(pid), url });
    } else if (line.includes("Ctrl-C")) {
      break;
    }
  }
  return {
    gatewayUrls,
    async callApi<Reply>(path: string, body?: object): Promise<Reply> {
      const [server] = servers.values();
      assert.ok(server, "framelog cluster printed no server");
      for (let attemptCount = 1; ; attemptCount++) {
        const response = await fetch(`${server.url}/v1/rooms${path}`, {
          headers: {
            Authorization: `Bearer ${apiKey}`,
            "Idempotency-Key": "key",
          },
          ...(body && { method: "POST", body: JSON.stringify(body) }),
        });
        const text = await response.text();
        if (response.status !== 503 || attemptCount === 10) {
          assert.ok(response.ok, text);
          return JSON.parse(text) as Reply;
        }
      }
    },
    getApiUrl() {
      const [server] = servers.values();
      assert.ok(server, "framelog cluster printed no server");
      return server.url;
    },
    killServer(serverId) {
      const server = servers.get(serverId);
      assert.ok(server);
      servers.delete(serverId);
      process.kill(server.pid, "SIGKILL");
    },
    stop: () => stopProcess(child),
  };
}

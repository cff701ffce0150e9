// The region probe in headless Chromium.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { RegionReport } from "framelog-client";
import { openBlankPage, startCluster, startDemo } from "./support.js";

/** Runs in the page. */
async function runProbe(target: {
  url: string;
  port: number;
  hasWebTransport?: boolean;
}): Promise<RegionReport> {
  if (target.hasWebTransport === false) {
    Object.assign(globalThis, { WebTransport: undefined });
  }
  return (await import("framelog-client")).probeRegion(target.url, target.port);
}

await test("a probe measures the added delay with and without UDP", async () => {
  const [demo, cluster] = [
    await startDemo(60),
    await startCluster("--rtt-ms=80"),
  ];
  try {
    const [address = "", url = ""] =
      Object.entries(cluster.gatewayUrls)[0] ?? [];
    const [page, port] = [
      await openBlankPage(demo),
      Number(address.split(":")[1]),
    ];
    for (const hasWebTransport of [true, false]) {
      const report = await page.evaluate(runProbe, {
        url,
        port,
        hasWebTransport,
      });
      assert.equal(report.isUdpWorking, hasWebTransport);
      assert.ok(
        (report.rttMs ?? 0) >= 79 && report.lossPercent < 50,
        JSON.stringify(report),
      );
    }
    const { rttMs, lossPercent } = await page.evaluate(runProbe, {
      url,
      port: 1,
    });
    assert.deepEqual([rttMs, lossPercent], [undefined, 100]);
  } finally {
    await cluster.stop();
    await demo.stop();
  }
});

// The other files move a test clock, on which the page judges a release's age by another rule.
import assert from "node:assert/strict";
import { test } from "node:test";
import { shows, startDashboard } from "./browser.js";

const PATIENCE_MILLIS = 300_000;
const { cluster, open } = await startDashboard("");

test("is live, delayed while most nodes are paused, and then live with a later release", async () => {
  const page = await open({});
  page.setDefaultTimeout(PATIENCE_MILLIS);
  // Only the cluster's clock counts.
  await page.clock.setSystemTime(Date.now() + 3_600_000);
  await shows(page, "#freshness", /Live.*release/);
  assert.equal(await page.locator("#test-cluster").isVisible(), false);

  cluster.signalOtherNodes("SIGSTOP");
  const delay = await page
    .locator("#delay", { hasText: /Releases are delayed.*UTC stand/ })
    .innerText()
    .then((text) => shows(page, "#freshness", "Delayed").then(() => text))
    .finally(() => cluster.signalOtherNodes("SIGCONT"));

  const stood = /(\d\d:\d\d) UTC stand/.exec(delay)?.[1];
  await shows(page, "#freshness", new RegExp(`Live.*release (?!${stood})`));
  await page.locator("#delay").waitFor({ state: "hidden" });
});

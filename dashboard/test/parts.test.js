// A part of a day, of a group or of a period never passes for the whole. The cluster starts late in its first day.
import assert from "node:assert/strict";
import { test } from "node:test";
import { alter, download, follow, saturated, shows, spelt, startDashboard } from "./browser.js";

// So few listeners need a large budget to get estimates.
const { cluster, open } = await startDashboard(
  `caps.points = 120\nestimate = {share = 0.4, by = []}\n[privacy]\nepsilon = 500\nlookups = "listed"`,
  "2026-03-05T23:57:00Z",
);
await cluster.play(3000, { track: "Duet", region: "US", time: "2026-03-05T23:57:00Z" });
await cluster.advanceTo("2026-03-06T00:00:00Z");
for (const [track, listeners] of Object.entries({ Duet: 9000, Solo: 3000, Stray: 3000, Anonymous: 3000 })) {
  await cluster.play(listeners, { track, region: "US", time: "2026-03-06T00:00:00Z" });
}
await cluster.advanceTo("2026-03-07T00:00:00Z");
await cluster.play(3000, { track: "Duet", region: "US", time: "2026-03-07T00:00:00Z" });
await cluster.advanceTo("2026-03-07T00:05:00Z");
await cluster.call("operator", "catalogue", [
  { track: "Duet", artist: "Ada" },
  { track: "Duet", artist: "Bo" },
  { track: "Solo", artist: "Bo" },
  { track: "Anonymous", label: "Attic" },
]);

test("gives whole sums when a search finds one of a duet's artists", async () => {
  const page = await open({ day: "2026-03-06", by: "artist", search: "ada" });
  const { estimate } = await cluster.call("analyst", "counts?minute=2026-03-06&artist=Bo&region=US");
  await shows(page, "#ranking li", `Bo${spelt(estimate)}2 listed`);
});

test("narrows the page to the tracks without an artist", async () => {
  const page = await open({ day: "2026-03-06", by: "artist" });
  await page.locator("#ranking a", { hasText: "No artist" }).click();
  await shows(page, "#narrowed", "No artist");
  assert.deepEqual((await page.locator("#ranking .subject").allTextContents()).sort(), ["Anonymous", "Stray"]);
  assert.equal((await download(page, "release as CSV")).lines.length, 1 + 2);
  await page.locator("#narrowed a").click();
  await shows(page, "#ranking", "Duet");
});

test("gives one figure for the day before in the tile and in the chart", async () => {
  const page = await open({});
  const { estimate } = await cluster.call("analyst", "counts?minute=2026-03-06T00:04:00Z&track=Duet&region=US");
  await shows(page, "#figures", new RegExp(`Against the day before▼.*${spelt(estimate)} at this time`));
  await page.locator("#chart").press("ArrowLeft");
  await shows(page, "#readout", new RegExp(`through 00:04 UTC.*Day before ${spelt(estimate)}$`));
});

test("flags a saturated day before", async () => {
  const page = await open({});
  await alter(page, /v1\/(series|counts).*2026-03-06/, saturated);
  await page.reload();
  await shows(page, "#figures", /Against the day beforeNot comparable[\d,]+ after caps/);
  await page.locator("#chart").press("ArrowLeft");
  await shows(page, "#readout", /Day before [\d,]+ after caps/);
});

test("claims no rise over a day before that began late", async () => {
  const page = await open({ day: "2026-03-06" });
  await shows(page, "#figures", /Against the day beforeNot comparable.*without 23 hours/);
  assert.doesNotMatch(await page.locator("#ranking").innerText(), /▲|New/);
  await page.locator("#chart").press("End");
  await shows(page, "#readout", /Day before .*without 23 hours/);
  await follow(page, "Per hour");
  await shows(page, "#charts [aria-current=true]", "Per hour");
  await page.locator("#chart").press("End");
  await shows(page, "#readout", /Day before .*without 57 minutes/);
});

test("gives no number for a change or a sum that is not published", async () => {
  await cluster.advanceTo("2026-03-07T00:20:00Z");
  await cluster.play(3000, { track: "Solo", region: "US", time: "2026-03-07T00:20:00Z" });
  await cluster.advanceTo("2026-03-07T00:25:00Z");
  const page = await open({ list: "rising", over: "15m" });
  await shows(page, "#ranking li", /^SoloBoNewly listedUnited States[\d,]+ in the day$/);
  await follow(page, "By artist");
  await shows(page, "#ranking li", /^BoPartly unlisted2 listed[\d,]+ in the day$/);

  // These were listed before midnight only.
  await follow(page, "1 hour");
  await shows(page, "#ranking li", /^No artistNot listed today0 listed$/);
  await follow(page, "By track");
  await shows(page, "#ranking li", /^StrayNot listed todayUnited States$/);
});

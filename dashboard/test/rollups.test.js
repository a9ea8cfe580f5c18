// A rollup whose field is also the catalogue's column is compared only with itself.
import assert from "node:assert/strict";
import { test } from "node:test";
import { shows, startDashboard } from "./browser.js";

const EXACT = "privacy.epsilon = 1e7\nestimate.share = 0\n";
const TRACKS = [
  { track: "a1", artist: "Ada", listeners: 900 },
  { track: "a2", artist: "Ada", listeners: 700 },
  { track: "b1", artist: "Bo", listeners: 400 },
];

const { cluster, open } = await startDashboard(EXACT, "2026-03-06T00:00:00Z");
await cluster.call(
  "operator",
  "catalogue",
  TRACKS.map(({ track, artist }) => ({ track, artist })),
);
await cluster.configure(`${EXACT}[[rollups]]\nkey = ["artist", "region"]\nshare = 0.4\n`);
for (const day of ["2026-03-06", "2026-03-07", "2026-03-08"]) {
  const time = `${day}T00:00:00Z`;
  if (day !== "2026-03-06") await cluster.advanceTo(time);
  for (const { track, artist, listeners } of TRACKS)
    await cluster.play(listeners, { track, artist, region: "US", time });
  await cluster.advanceTo(`${day}T00:01:00Z`);
}

/** @param {Record<string, string>} address */
async function openLoaded(address) {
  const page = await open(address);
  await shows(page, "#figures", "Events in the day");
  await shows(page, "#ranking", "400");
  return page;
}

test("compares nothing on a rollup's first day", async () => {
  const page = await openLoaded({ view: "artist,region", day: "2026-03-07" });
  assert.doesNotMatch(await page.locator("#ranking").innerText(), /[▲▼]|New|No clear change/);
  assert.doesNotMatch(await page.locator("#figures").innerText(), /day before/);
});

test("compares each artist with herself on its second day", async () => {
  const page = await openLoaded({ view: "artist,region" });
  assert.equal(await page.locator("#ranking").getByText("No clear change").count(), 2);
  await shows(page, "#figures", /No clear change1,600/);
});

test("compares the main key on a rollup's first day", async () => {
  const page = await openLoaded({ day: "2026-03-07" });
  assert.equal(await page.locator("#ranking").getByText("No clear change").count(), TRACKS.length);
});

// Pages under the layout of examples/tidewell.toml: daily plays by artist, and hourly saves by album. There is no noise.
import { test } from "node:test";
import { follow, shows, startDashboard } from "./browser.js";
import { until } from "./cluster.js";

const OWN = "from_catalogue = true, share = 0.1, points = 100, per_key = 4";
const { cluster, open } = await startDashboard(
  `privacy.epsilon = 1e7
estimate.share = 0
retention.days = 3
rollups = [
  { key = ["track"], share = 0.1 },
  { key = ["artist"], where = { type = "play" }, publish = "daily", ${OWN} },
  { key = ["album"], where = { type = "save" }, publish = "hourly", ${OWN} },
]`,
  "2026-03-05T22:00:00Z",
);
await cluster.call("operator", "catalogue", [
  { track: "a1", artist: "Ada", artist_id: "7", album: "Low Tide" },
  { track: "w1", released: "2026-03-06T05:00Z" },
]);
for (const time of ["2026-03-06T05:00:00Z", "2026-03-07T01:00:00Z"]) {
  await cluster.advanceTo(time);
  await cluster.play(500, { track: "a1", region: "US", type: "play", time });
  await cluster.play(30, { track: "w1", region: "US", type: "play", time });
  await cluster.play(40, { track: "a1", region: "US", type: "save", time });
}
await cluster.advanceTo("2026-03-07T02:30:00Z");

test("opens an artist with her own rollup, and offers the sum of her tracks", async () => {
  const page = await open({ page: "artist", name: "Ada", from: "2026-03-06" });
  await shows(page, "#profile-totals", /500.*\(only play\) from 2026-03-06 to 2026-03-06/);
  await shows(page, "#profile-note", "counts through 2026-03-06 23:59 UTC");
  await page.locator("#trends").press("ArrowLeft");
  await shows(page, "#trends-readout", /^03-06Ada 500 /);
  await follow(page, "All events, live");
  await shows(page, "#profile-totals .value", /^1,080$/);
});

test("opens an album with all its events, and offers its saves", async () => {
  const page = await open({ page: "album", name: "Low Tide", from: "2026-03-06" });
  await shows(page, "#profile-totals .value", /^1,080$/);
  await follow(page, "Only save, hourly");
  await shows(page, "#profile-totals .value", /^80$/);
});

test("adds up tracks, and says why, for days that the rollup does not have", async () => {
  for (const days of [
    { from: "2026-03-05", zone: "UTC" },
    { from: "2026-03-06", zone: "America/New_York" },
    { from: "2026-03-06", zone: "Asia/Kolkata" },
  ]) {
    const page = await open({ page: "artist", name: "Ada", ...days });
    await shows(page, "#profile-totals .value", /^1,080$/);
    await shows(page, "#profile-note", "These figures add up its tracks");
  }
});

test("adds up tracks for today, which a daily rollup does not have yet", async () => {
  const page = await open({ page: "artist", name: "Ada", from: "2026-03-07", to: "2026-03-07" });
  await shows(page, "#profile-totals .value", /^540$/);
  await shows(page, "#profile-note", "no count of 2026-03-07 yet");
});

test("shows the watch list, and a release's first plays on its page", async () => {
  const page = await open({ day: "2026-03-06" });
  await shows(page, "#watch-list li:only-child", /w1.*30from 05:00 through 07:07 UTC/);
  await page.locator("#watch-list a").click();
  await shows(page, "#first-plays", /plays3030 to 30.*from 05:00 through 07:07 UTC/);
});

test("opens with the rollup of a subject whose tracks are too many to add up", async () => {
  const tracks = Array.from({ length: 250_001 }, (_, id) => ({ track: `a${id}`, artist: "Ada", artist_id: "7" }));
  await cluster.call("operator", "catalogue", tracks);
  await shows(await open({ page: "artist", name: "Ada", from: "2026-03-06" }), "#profile-totals .value", /^500$/);
});

test("charts the retained days of a range that starts before them", async () => {
  for (const day of ["08", "09", "10"]) await cluster.advanceTo(`2026-03-${day}T12:00:00Z`);
  await cluster.play(70, { track: "a1", region: "US", type: "play", time: "2026-03-10T12:00:00Z" });
  await cluster.advanceTo("2026-03-10T12:30:00Z");
  await until(async () => (await cluster.call("analyst", "counts?track=a1&since=7d")).change_since > "2026-03-06");
  const page = await open({ page: "track", name: "a1", from: "2026-03-06", zone: "Europe/Berlin" });
  await shows(page, "#profile-totals", "without counts");
  await page.locator("#trends").press("ArrowLeft");
  await shows(page, "#trends-readout", / 70 /);
});

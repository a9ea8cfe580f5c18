// Rollups count listeners, and tracks count plays. Each listener plays three times. There is no noise.
import { test } from "node:test";
import { shows, startDashboard } from "./browser.js";

const LISTENERS = "from_catalogue = true, share = 0.1, points = 100, per_key = 1";
const SIXTH = { from: "2026-03-06", to: "2026-03-06" };
const { cluster, open } = await startDashboard(
  `privacy.epsilon = 1e7
estimate.share = 0
caps = { points = 100, per_key = 4 }
rollups = [
  { key = ["track"], share = 0.1 },
  { key = ["label"], publish = "daily", ${LISTENERS} },
  { key = ["artist"], ${LISTENERS} },
]`,
  "2026-03-05T22:00:00Z",
);
await cluster.call("operator", "catalogue", [{ track: "a1", artist: "Ada", label: "Harbour" }]);
for (const time of ["2026-03-06T20:00:00Z", "2026-03-07T04:00:00Z"]) {
  await cluster.advanceTo(time);
  const key = { track: "a1", region: "US", time };
  await cluster.call(
    "ingest",
    "events",
    Array.from({ length: 300 }, (_, id) => ({ event_id: id, user: time + (id % 100), ...key })),
  );
}
await cluster.advanceTo("2026-03-07T18:00:00Z");

test("names the unit of the total, and of a breakdown that has another", async () => {
  const page = await open({ page: "artist", name: "Ada", ...SIXTH });
  await shows(page, "#profile-totals", /100 to 100.*Daily listeners, added up/);
  await shows(page, "#profile-parts", /By regionEvents.*300/);
});

test("calls the plays of tracks that stand in events, and gives all of a finished local day", async () => {
  const page = await open({ page: "label", name: "Harbour", zone: "America/Los_Angeles", ...SIXTH });
  await shows(page, "#profile-totals", /600 to 600.*Events from 2026-03-06 to 2026-03-06/);
  await shows(page, "#profile-note", /add up its tracks.*no days of this zone/);
});

test("adds up tracks for days from before the rollup of listeners", async () => {
  await shows(await open({ page: "label", name: "Harbour" }), "#profile-totals", /600 to 600.*Events from/);
});

test("gives a ranked sum an upper end only if it has all of its keys", async () => {
  await shows(await open({ by: "artist", "only.region": "US" }), "#ranking .quality", "good");
  const worldwide = await open({ by: "artist" });
  await shows(worldwide, "#ranking .quality", "at least");
  await shows(worldwide, "#counted", "may lack unlisted keys");
});

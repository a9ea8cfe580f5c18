// A cluster whose key does not begin with the track.
import { test } from "node:test";
import { follow, shows, startDashboard } from "./browser.js";

const time = "2026-03-06T05:00:00Z";
const { cluster, open } = await startDashboard(
  `key = ["region", "track"]\nprivacy.epsilon = 1e7\nestimate.share = 0\nrollups = [{key = ["track"], share = 0.2}]`,
  time,
);
await cluster.call("operator", "catalogue?_field=track", [{ track: "a1", title: "Lanterns", artist: "Ada" }]);
await cluster.play(700, { track: "a1", region: "US", time });
await cluster.play(200, { track: "a1", region: "DE", time });
await cluster.advanceTo("2026-03-06T05:01:00Z");

test("names a track by its title, and leads to its artist", async () => {
  const page = await open({});
  await shows(page, "#key-name", "LanternsUnited States");
  await follow(page, "Ada");
  await shows(page, "#profile-totals .value", /^900$/);
  await shows(page, "#profile-parts", /By regionUnited States700.*Germany200/);
});

// A number stands only under the date, tab, catalogue and token that it was read for.
import assert from "node:assert/strict";
import { test } from "node:test";
import { alter, download, follow, holdBack, shows, spelt, startDashboard, startDownload } from "./browser.js";

const { cluster, open } = await startDashboard(
  `caps.points = 120\n[[rollups]]\nkey = ["track"]\nshare = 0.4\npoints = 90\nper_key = 3`,
  "2026-03-05T23:58:00Z",
);
await cluster.play(3000, { track: "Old Song", region: "US", time: "2026-03-05T23:58:00Z" });
await cluster.advanceTo("2026-03-06T00:00:00Z");
const time = "2026-03-06T00:00:00Z";
await cluster.play(9000, { track: "New Song", region: "US", time });
await cluster.play(6000, { track: "New Song", region: "DE", time });
await cluster.play(3000, { track: "Old Song", region: "US", time });
await cluster.advanceTo("2026-03-06T00:02:00Z");

test("names the numbers' day in the date field after Back", async () => {
  const page = await open({});
  const day = page.getByLabel("Day (UTC)");
  await shows(page, "#key-name", "New Song");
  await day.fill("2026-03-05");
  await shows(page, "#key-name", "Old Song");
  await page.goBack();
  await shows(page, "#key-name", "New Song");
  assert.equal(await day.inputValue(), "2026-03-06");
});

test("keeps its numbers, and says whose they are, when a day without counts is typed", async () => {
  const page = await open({});
  await shows(page, "#key-name", "New Song");
  for (const [day, note] of Object.entries({
    "2026-03-09": "2026-03-09 is not a date from",
    "0002-03-06": "0002-03-06 is not a date from",
    "2020-03-06": "before the cluster was created",
  })) {
    await page.getByLabel("Day (UTC)").fill(day);
    await shows(page, "#day-note", new RegExp(`${note}.*The counts below are of 2026-03-06`));
    assert.equal(page.url(), `${cluster.url}/#`);
    await shows(page, "#ranking", "New Song");
  }
  await page.getByLabel("Day (UTC)").fill("2026-03-05");
  await shows(page, "#key-name", "Old Song");
  assert.equal(await page.locator("#day-note").isVisible(), false);
});

test("shows no numbers under a link's day that is still to come, or that does not exist", async () => {
  const page = await open({ day: "2026-03-09" });
  await shows(page, "#problem", "2026-03-09");
  assert.equal(await page.locator("#ranking").isVisible(), false);
  await shows(await open({ day: "2026-02-30" }), "#problem", "2026-02-30");
});

test("takes every click that is made while a view loads", async () => {
  const page = await open({});
  await shows(page, "#key-name", "New Song");
  const release = await holdBack(page, /v1\/(top|risers|series)/);
  await page.getByLabel("Search").fill("old");
  await follow(page, "Worldwide");
  await follow(page, "Rising");
  await follow(page, "Per hour");
  assert.equal(page.url(), `${cluster.url}/#search=old&view=track&list=rising&chart=hourly`);
  release();
  await shows(page, "#ranking li:only-child", /Old Song\+/);
  assert.equal(await page.getByLabel("Search").inputValue(), "old");
});

test("downloads what a file's name says while another view loads", async () => {
  const page = await open({});
  await shows(page, "#key-name", "New Song");
  await holdBack(page, /^(?!.*_format=).*v1\/(risers|series)/);
  await page.goto(`${cluster.url}/#list=rising&chart=hourly`);
  for (const [label, name] of Object.entries({ "ranking as CSV": "top", "series as CSV": "running" })) {
    const file = await download(page, label);
    assert.ok(file.name.startsWith(`hushcount-${name}-`), file.name);
    assert.doesNotMatch(String(file.lines[0]), /change/);
  }
});

test("keeps the chosen track from Worldwide to By region to a country", async () => {
  const page = await open({ view: "track" });
  await page.locator("#ranking a", { hasText: "Old Song" }).click();
  await shows(page, "#key-name", /Old Song.*Worldwide/);
  await follow(page, "By region");
  await shows(page, "#key-name", /Old Song.*United States/);
  await page.getByRole("combobox", { name: "region" }).selectOption("DE");
  await shows(page, "#key-name", /Old Song.*Germany/);

  const unlisted = await open({ "key.track": "Unheard" });
  await shows(unlisted, "#caveat", "Not listed in any region");
  await unlisted.getByRole("combobox", { name: "region" }).selectOption("DE");
  await shows(unlisted, "#key-name", /Unheard.*Germany/);
});

test("gives a rollup's own caps", async () => {
  await shows(await open({ view: "track" }), "#budget", /At most 3 of a listener's events.*has 90 points/);
});

test("reads everything again under another token", async () => {
  const page = await open({});
  await shows(page, "#ranking", "New Song");
  // Stands for another cluster at the same address, which has published the same minute.
  await alter(page, /v1\/top/, (body, request) =>
    request.headers().authorization?.endsWith(cluster.tokens.operator) ? body.replaceAll("New Song", "Other") : body,
  );
  await page.goto(`${cluster.url}/#token=${cluster.tokens.operator}`);
  await shows(page, "#ranking", "Other");

  await page.goto(`${cluster.url}/#token=${cluster.tokens.ingest}`);
  await shows(page, "#refusal", /analyst/);
  await page.getByLabel("Analyst token").fill(cluster.tokens.analyst);
  await page.keyboard.press("Enter");
  await shows(page, "#ranking", "New Song");
});

test("follows a replaced catalogue on a past day", async () => {
  await cluster.call("operator", "catalogue", [{ track: "Old Song", artist: "Ada" }]);
  const page = await open({ day: "2026-03-05", by: "artist" });
  await shows(page, "#ranking", "Ada");
  await cluster.call("operator", "catalogue", [{ track: "Old Song", artist: "Bo" }]);
  const { count, estimate } = await cluster.call("analyst", "counts?minute=2026-03-05&track=Old+Song&region=US");
  await shows(page, "#ranking", `Bo${spelt(estimate ?? count)}`);
});

test("says in the banner which release is on show", async () => {
  const page = await open({ day: "2026-03-05" });
  await shows(page, "#key-name", "Old Song");
  await page.context().setOffline(true);
  await shows(page, "#delay", /last release seen is 2026-03-06 00:01 UTC.*release 2026-03-05 23:59 UTC stand/);
});

test("gives up a download from a paused node, and says so", async (context) => {
  const page = await open({});
  await shows(page, "#key-name", "New Song");
  await page.clock.install();
  cluster.signalOwnNode("SIGSTOP");
  context.after(() => cluster.signalOwnNode("SIGCONT"));
  await startDownload(page, "release as CSV");
  await page.keyboard.press("Escape");
  await page.clock.fastForward("01:00");
  await shows(page, "#download-problem", "Nothing was saved. This node does not answer.");
});

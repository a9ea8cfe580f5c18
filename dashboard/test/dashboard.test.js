// One cluster lives through four days, with real noise, and the tests follow it in order.
import assert from "node:assert/strict";
import { test } from "node:test";
import { alter, download, follow, PHONE, saturated, shows, spelt, startDashboard } from "./browser.js";

const HOSTILE = `=<img src=x onerror="document.title='run'">&region=US#token=x \u202e${"long".repeat(100)}`;

// So few listeners need a large budget to get estimates.
const { cluster, open } = await startDashboard(
  `privacy.epsilon = 500\nestimate = {share = 0.4, by = []}\ncaps.points = 120\n[[rollups]]\nkey = ["track"]\nshare = 0.4`,
  "2026-03-05T00:00:00Z",
);

test("asks for a token, and waits for the first release", async () => {
  const page = await open({ token: cluster.tokens.ingest });
  await shows(page, "#refusal", /analyst/);
  await page.getByLabel("Analyst token").fill(` ${cluster.tokens.analyst} `);
  await page.keyboard.press("Enter");
  await shows(page, "#delay", "Nothing is published yet");
  await cluster.advanceTo("2026-03-05T23:58:00Z");
  await shows(page, "#no-rows", "Nothing is listed yet");
  await shows(page, "#budget", /ε = 500 a day/);
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Analyst token").waitFor();
});

test("follows releases without losing the focus, and shows the published numbers", async () => {
  await cluster.play(3000, { track: "Old Song", region: "US", time: "2026-03-05T23:58:00Z" });
  await cluster.advanceTo("2026-03-06T00:00:00Z");

  const time = "2026-03-06T00:00:00Z";
  await cluster.play(7000, { track: "Old Song", region: "US", time });
  await cluster.play(3000, { track: HOSTILE, region: "DE", time });
  await cluster.advanceTo("2026-03-06T23:30:00Z");
  const page = await open({});
  await shows(page, "#freshness", /Live.*release 23:29 UTC/);
  await page.locator("#ranking a").first().focus();

  await cluster.play(15_000, { track: "New Song", region: "DE", time: "2026-03-06T23:30:00Z" });
  await cluster.advanceTo("2026-03-06T23:59:00Z");
  await shows(page, "#freshness", /Live.*release 23:58 UTC/);
  await shows(page, "#ranking li:nth-child(2) :focus", "Old Song");
  await page.keyboard.press("Enter");
  await shows(page, "#key-name", /Old Song.*United States/);
  const row = await cluster.call("analyst", "counts?track=Old+Song&region=US");
  const interval = `${spelt(row.estimate_low)} to ${spelt(row.estimate_high)}`;
  await shows(page, "#figures", `Events in the day${spelt(row.estimate)}${interval}`);
  await shows(page, "#ranking [aria-current=true]", new RegExp(`${spelt(row.estimate)}.*${interval}(good|fair)$`));
  await shows(page, "#figures", /Against the day before▲ \d+%/);
  await page.locator("#chart").press("ArrowLeft");
  await shows(page, "#readout", `00:00 through 23:58 UTCTotal ${spelt(row.estimate)}${interval}`);
});

test("filters, searches and ranks risers, all kept in an address without the token", async () => {
  const page = await open({});
  await follow(page, "Rising");
  await shows(page, "#ranking li:first-child", /New Song\+1\d,\d{3}/);
  await page.getByRole("combobox", { name: "region" }).selectOption({ label: "United States" });
  await shows(page, "#ranking li:only-child", "Old Song");
  await follow(page, "Worldwide");
  await page.keyboard.press("/");
  await page.keyboard.type("new s");
  await shows(page, "#ranking li:only-child", "New Song");
  await follow(page, "Per hour");
  await page.reload();
  await shows(page, "#key-name", /New Song.*Worldwide/);
  await page.locator("#chart").press("End");
  await shows(page, "#readout", /23:00 through 23:59 UTCSo far 1\d,\d{3}[\d,]+ to [\d,]+/);
  await shows(page, "#legend", "Estimated events");
  await page.locator("#legend-unfinished").waitFor();
  assert.equal(page.url(), `${cluster.url}/#list=rising&only.region=US&view=track&search=new+s&chart=hourly`);

  await page.getByLabel("Day (UTC)").fill("2026-03-05");
  await shows(page, "#no-rows", "No listed key matches");
  await page.evaluate(() => location.assign("#day=2026-03-01"));
  await shows(page, "#problem", "before the cluster was created");
  await page.locator("#day:focus").waitFor();
  assert.equal(await page.locator("#ranking").isVisible(), false);
  await follow(page, "Back to the latest counts");
  await shows(page, "#ranking", "Old Song");
});

test("downloads what is shown, under a name that says so", async () => {
  const page = await open({ list: "rising", chart: "hourly" });
  await shows(page, "#key-name", "New Song");
  const ranking = await download(page, "ranking as CSV");
  assert.equal(ranking.name, "hushcount-rising-1h-track-region-2026-03-06T2358Z.csv");
  assert.match(ranking.lines.join("\n"), /^track,.*,change,.*\n"New Song",DE,/);
  const series = await download(page, "series as CSV");
  assert.equal(series.name, "hushcount-hourly-New-Song-DE-2026-03-06T2358Z.csv");
  assert.match(String(series.lines[0]), /,change_estimate,/);
  assert.equal(series.lines.length, 1 + 24);

  await follow(page, "Top");
  await page.getByRole("combobox", { name: "region" }).selectOption("DE");
  await shows(page, "#ranking li:nth-child(2):last-child", "<img");
  const top = await download(page, "ranking as CSV");
  assert.equal(top.name, "hushcount-top-track-region-DE-2026-03-06T2358Z.csv");
  assert.ok(top.lines[1]?.startsWith(`"New Song"`), top.lines[1]);
});

test("looks a key up as the page spells it, and leads there from an empty search", async () => {
  const page = await open({ search: "Old Song " });
  await shows(page, "#ranking li:only-child", "Old Song");
  await page.getByText("Look up an exact key").click();
  assert.equal(await page.locator("datalist option[value=DE][label=Germany]").count(), 1);
  await page.locator("[name=track]").fill("new song ");
  await page.locator("[name=region]").fill("Germany");
  await page.keyboard.press("Enter");
  await shows(page, "#exact-key", `track = "New Song", region = "DE"`);
  assert.equal(await page.locator("#caveat").isVisible(), false);

  await page.getByLabel("Search").fill("Unheard ");
  await page.getByRole("button", { name: "Look it up as an exact key" }).click();
  await page.keyboard.type("sweden");
  await page.keyboard.press("Enter");
  await shows(page, "#exact-key", `track = "Unheard", region = "SE"`);
  await shows(page, "#caveat", "This key is not listed");
});

test("keeps the chosen track in another country, and typed text until Back", async () => {
  const page = await open({ "key.track": "Old Song", "key.region": "US" });
  await page.getByRole("combobox", { name: "region" }).selectOption("DE");
  await shows(page, "#key-name", /Old Song.*Germany/);
  await page.getByLabel("Search").fill("new");
  await page.getByLabel("Day (UTC)").focus();
  await shows(page, "#ranking li:only-child", "New Song");
  assert.equal(await page.getByLabel("Search").inputValue(), "new");
  await page.getByLabel("Search").focus();
  await page.goBack();
  await shows(page, "#key-name", /Old Song.*United States/);
  assert.equal(await page.getByLabel("Search").inputValue(), "");
});

test("hides rows that do not fit the filter while the node does not answer", async () => {
  const page = await open({});
  await shows(page, "#ranking", "Old Song");
  await page.context().setOffline(true);
  await page.getByRole("combobox", { name: "region" }).selectOption("DE");
  await shows(page, "#problem", "could not be loaded");
  assert.equal(await page.locator("#ranking").isVisible(), false);
  await page.context().setOffline(false);
  await shows(page, "#ranking li:first-child", "New Song");
});

test("marks a saturated estimate wherever it shows", async () => {
  const page = await open({ chart: "hourly" });
  await alter(page, /v1\/(top|series|counts)/, saturated);
  await page.reload();
  await shows(page, "#caveat", "This is the count after caps");
  await shows(page, "#ranking", /or moreat least/);
  await shows(page, "#figures", /[\d,]+ or more at least/);
  await shows(page, "#legend", "Count after caps");
  await page.unrouteAll({ behavior: "wait" });
});

test("shows the count as a lower bound where the estimate is left out", async () => {
  const page = await open({ chart: "hourly" });
  await alter(page, /v1\/(top|series|counts)/, (body) =>
    saturated(body).replaceAll(/((?:estimate|refused_percent)":)-?\d+/g, "$1null"),
  );
  await page.reload();
  const { count, low } = await cluster.call("analyst", "counts?track=New+Song&region=DE");
  await shows(page, "#figures", `Events in the day${spelt(count)}${spelt(low)} or more at least`);
  await shows(page, "#figures", /Last hour\+[\d,]+ or more at least/);
  await shows(page, "#legend", "Count after caps");
  await page.unrouteAll({ behavior: "wait" });
});

test("says when a count cannot be told from zero", async () => {
  const keys = Array.from({ length: 20 }, (_, n) => ({ track: `unplayed ${n}`, region: "US" }));
  /** @type {{rows: {track: string, low: number, estimate_low: number}[]}} */
  const { rows } = await cluster.call("analyst", "counts", { keys });
  const page = await open({});
  await shows(page, "#key-name", "New Song");
  assert.equal(await page.locator("#caveat").isVisible(), false);
  await page.getByText("Look up an exact key").click();
  // One unplayed key in 40 stands clear of zero by chance.
  await page.locator("[name=track]").fill(String(rows.find((row) => Math.max(row.low, row.estimate_low) <= 0)?.track));
  await page.locator("[name=region]").fill("US");
  await page.keyboard.press("Enter");
  await shows(page, "#caveat", "Cannot be told from zero");
});

test("keeps a hostile key as text, on a dark phone and in a download", async () => {
  const page = await open({ search: "<img" }, { ...PHONE, colorScheme: "dark" });
  await page.locator("#ranking a").click();
  await page.reload();
  await shows(page, "#key-name", "Germany");
  assert.equal(await page.locator("#key-name bdi").first().textContent(), HOSTILE.replace("\u202e", ""));
  assert.equal(await page.locator("main img").count(), 0);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);

  const { lines } = await download(page, "release as CSV");
  assert.equal(lines.length, 2);
  assert.ok(lines[1]?.startsWith(`2026-03-06T23:58:00Z,"'${HOSTILE.replaceAll('"', '""')}",DE,`), lines[1]);

  const background = () => page.evaluate(() => getComputedStyle(document.documentElement).backgroundColor);
  const dark = await background();
  await page.getByLabel("Switch between light and dark").click();
  assert.notEqual(await background(), dark);
});

test("shows the stored catalogue's names, and searches, groups and looks up by them", async () => {
  await cluster.call("operator", "catalogue", [
    { track: "Old Song", title: "Évergreen", artist: "Ada", label: "Harbour" },
    { track: "New Song", title: "<b>Duet</b>", artist: "Ada", label: "Attic" },
    { track: "New Song", title: "<b>Duet</b>", artist: "Bo & Co", label: "Attic" },
    { track: "trk:9", title: "Unheard", artist: "Bo & Co" },
  ]);
  const page = await open({ day: "2026-03-06" });
  await shows(page, "#ranking li:first-child", /<b>Duet<\/b>.*Ada; Bo & Co.*Germany/);
  await shows(page, "#key-details", /AdaBo & CoAttic/);
  await shows(page, "#exact-key", '"New Song"');
  await shows(page, "#counted", "plays, skips and saves");

  await follow(page, "By artist");
  await shows(page, "#ranking li:first-child", /Ada.*2 listed/);
  await shows(page, "#ranking li:last-child", "No artist");
  const { name, lines } = await download(page, "ranking as CSV");
  assert.match(name, /^hushcount-top-by-artist-/);
  assert.deepEqual(
    lines.map((line) => line.split(",")[0]),
    ["artist", "Ada", `"Bo & Co"`, ""],
  );
  await page.keyboard.press("Escape");

  await page.locator("#ranking a", { hasText: "Bo & Co" }).click();
  await shows(page, "#narrowed", "Only artist Bo & Co");
  assert.equal(await page.locator("#ranking li").count(), 1);
  await page.locator("#narrowed a").click();
  await page.getByLabel("Search", { exact: true }).fill("harb");
  await shows(page, "#ranking li:only-child", "Évergreen");

  await page.getByLabel("Search", { exact: true }).fill("Unheard");
  await page.getByRole("button", { name: "Look it up as an exact key" }).click();
  await page.keyboard.type("US\n");
  await shows(page, "#exact-key", 'track = "trk:9"');
  await shows(page, "#key-name", "Unheard");

  await cluster.call("operator", "catalogue/remove", {});
  await page.getByLabel("Search", { exact: true }).fill("");
  await shows(page, "#ranking li:first-child", "New Song");
});

test("works with listed look-ups and with fields named like columns and options", async () => {
  await cluster.configure(`key = ["minute", "format"]\n[privacy]\nlookups = "listed"\n[estimate]\nshare = 0`);
  await cluster.advanceTo("2026-03-08T00:00:00Z");
  await cluster.play(3000, { minute: "first", format: "vinyl", time: "2026-03-08T00:00:00Z" });
  await cluster.advanceTo("2026-03-08T00:02:00Z");
  const page = await open({ "only.format": "vinyl" });
  await shows(page, "#key-name", "firstvinyl");
  await shows(page, "#figures", /^Events in the day[\d,]+ to [\d,]+ (good|fair)$/);
  await shows(await open({ "key.minute": "second", "key.format": "tape" }), "#caveat", "Not listed");
});

test("says how old the newest release is once the next is overdue", async () => {
  const page = await open({});
  await shows(page, "#freshness", "Live");
  await page.route("**/releases/latest?", async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, headers: { ...response.headers(), "hushcount-clock": "2026-03-08T00:09:10Z" } });
  });
  await shows(page, "#delay", "Releases are delayed: the newest is 7 minutes old");
  await page.unrouteAll({ behavior: "wait" });
  await page.locator("#delay").waitFor({ state: "hidden" });
});

test("keeps the counts and says that releases are delayed when most nodes are gone", async () => {
  const page = await open({});
  await shows(page, "#key-name", "firstvinyl");
  cluster.signalOtherNodes("SIGKILL");
  await shows(page, "#delay", /Releases are delayed.*release 00:01 UTC stand/);
  await shows(page, "#freshness", "Delayed");
  await shows(page, "#ranking", "first");
});

// What is typed key by key, and what changes while a page is open. The cluster has no noise.
import assert from "node:assert/strict";
import { test } from "node:test";
import { download, shows, startDashboard, typeOver } from "./browser.js";

const { cluster, open } = await startDashboard(
  `privacy.epsilon = 1e7\nestimate.share = 0\nrollups = [{key = ["track"], share = 0.2}]`,
  "2026-02-27T04:00:00Z",
);
const FILLERS = Array.from({ length: 12 }, (_, place) => ({ track: `f${place}`, title: "Filler", label: "Harbour" }));
const CATALOGUE = [
  { track: "a1", title: "Lanterns", artist: "Ada", artist_id: "x", album: "Hits", label: "Harbour", released: "2020" },
  { track: "b1", title: "Cellar", artist: "Ada", artist_id: "y", album: "Two", label: "Attic", released: "2021" },
  { track: "c1", title: "Gate", artist: "Cy", artist_id: "z", album: "Hits", label: "Attic", released: "2022" },
  ...FILLERS.map((filler) => ({ ...filler, album: "Noon", released: "2026-03-02T05:00Z" })),
  { track: "d1", title: "Soon", album: "Harbour Lights", label: "Harbour", released: "2026-03-02T06:05Z" },
];
await cluster.call("operator", "catalogue", CATALOGUE);
for (const [time, listeners] of /** @type {const} */ ([
  ["2026-02-27T05:00:00Z", 100],
  ["2026-03-01T05:00:00Z", 200],
  ["2026-03-02T05:00:00Z", 400],
])) {
  await cluster.advanceTo(time);
  await cluster.play(listeners, { track: "a1", region: "US", time });
}
for (const { track } of FILLERS) await cluster.play(50, { track, region: "US", time: "2026-03-02T05:00:00Z" });
await cluster.advanceTo("2026-03-02T06:00:00Z");

const TRACK = { page: "track", name: "a1", from: "2026-03-01", to: "2026-03-02" };
const LAPTOP = { viewport: { width: 1280, height: 720 } };

/** @param {import("./browser.js").Page} page */
const visits = (page) => page.evaluate(() => history.length);

for (const [label, address, figure, before] of /** @type {const} */ ([
  ["First day", TRACK, "#profile-totals .value", /^600$/],
  ["Day (UTC)", { "key.track": "a1" }, "#figures .value", /^400$/],
])) {
  test(`${label} acts only once its date is whole and valid`, async () => {
    const page = await open(address, { locale: "en-US" });
    await shows(page, figure, before);
    const [url, visited] = [page.url(), await visits(page)];
    for (const wrong of ["02302026", "03092026"]) {
      await typeOver(page, label, wrong, 50);
      await shows(page, "[role=alert]", "is not a date from 1971-01-01 to 2026-03-02");
      assert.equal(page.url(), url);
    }
    await typeOver(page, label, "02272026", 300);
    await shows(page, figure, label === "First day" ? /^700$/ : /^100$/);
    assert.equal(await page.getByLabel(label).inputValue(), "2026-02-27");
    assert.equal(await visits(page), visited + 1);
    await page.goBack();
    await shows(page, figure, before);
  });
}

test("a part of a date acts with Enter, and says so until then", async () => {
  const page = await open({ "key.track": "a1" }, { locale: "en-US" });
  await shows(page, "#figures .value", /^400$/);
  await typeOver(page, "Day (UTC)", "0301");
  await shows(page, "#day-note", "press Enter. The counts below are of 2026-03-02");
  await page.keyboard.press("Enter");
  await shows(page, "#figures .value", /^200$/);
  assert.equal(await page.locator("#day-note").textContent(), "");
});

test("takes a zone by its name, its former name or its city, and no abbreviation", async () => {
  const page = await open(TRACK);
  await shows(page, "#profile-totals", "600");
  for (const [typed, zone] of Object.entries({
    Paris: "Europe/Paris",
    amsterdam: "Europe/Amsterdam",
    "Asia/Calcutta": "Asia/Kolkata",
    "Asia/Kathmandu": "Asia/Kathmandu",
    "Europe/Kyiv": "Europe/Kyiv",
    Tokyo: "Asia/Tokyo",
    "America/New York": "America/New_York",
  })) {
    const visited = await visits(page);
    await typeOver(page, "Time zone", `${typed}\n`, 20);
    assert.equal(new URLSearchParams(await page.evaluate(() => location.hash.slice(1))).get("zone"), zone);
    assert.equal(await visits(page), visited + 1);
  }
  await typeOver(page, "Time zone", "EST\n");
  await shows(page, "#profile-zone-note", `"EST" names no single time zone`);
  assert.match(page.url(), /New_York/);
});

test("an open page of yesterday, its chart and its download learn of an incident, and of its removal", async () => {
  const profile = await open({ ...TRACK, to: "2026-03-01" });
  const ranking = await open({ day: "2026-03-01", chart: "hourly" });
  await shows(profile, "#profile-totals", "good");
  await shows(ranking, "#figures", "good");
  const span = ["--from", "2026-03-01T05:00:00Z", "--to", "2026-03-01T06:00:00Z"];
  await cluster.admin("incident", "add", ...span);
  await shows(profile, "#profile-totals", "200 or more incomplete");
  await shows(profile, "#profile-note", "are incomplete: an unknown number of their events were lost");
  assert.match(String((await download(profile, "Download CSV")).lines[1]), /,200,200,,"incomplete",/);
  await ranking.locator("#legend-incomplete").waitFor();
  await shows(ranking, "#caveat", "events were lost");
  await cluster.admin("incident", "remove", ...span);
  await shows(profile, "#profile-totals", "good");
  await ranking.locator("#legend-incomplete").waitFor({ state: "hidden" });
});

test("does not add up two albums of one name that have no ids", async () => {
  const page = await open({ page: "album", name: "Hits" });
  await shows(page, "[role=alert]", `2 albums called "Hits"`);
  assert.equal(await page.locator("#profile-totals").isVisible(), false);
});

test("does not take a link to a rival's artist for the label's own", async () => {
  const token = await cluster.admin("token", "create", "harbour", "--role", "analyst", "--where", "label=Harbour");
  await shows(await open({ token, page: "artist", name: "Ada", id: "y" }), "#problem", `There is no artist "Ada"`);
  await shows(await open({ token, page: "artist", name: "Ada", id: "x" }), "#profile-totals", "700");
});

test("gives namesakes' downloads different names", async () => {
  const page = await open({ page: "artist", name: "Ada", id: "x" });
  await shows(page, "#profile-totals", "700");
  assert.match((await download(page, "Download CSV")).name, /^hushcount-artist-Ada-x-/);
});

test("saves periods since a release without an offset of its own making", async () => {
  const page = await open({ page: "track", name: "f0", with: "f1", align: "release" });
  await shows(page, "#profile-totals", "in the first");
  assert.match((await download(page, "Download CSV")).lines.join("\n"), /"hour","f0",.*"2026-03-02T05:00:00Z",50,/);
});

test("does not call an exact title another spelling", async () => {
  const page = await open({});
  await page.getByText("Look up an exact key").click();
  await page.locator("[name=track]").pressSequentially("Cellar");
  await page.locator("[name=region]").pressSequentially("US\n");
  await shows(page, "#key-name", "Cellar");
  assert.equal(await page.locator("#look-up-note").textContent(), "");
});

test("keeps the watch list off the last card", async () => {
  const page = await open({}, LAPTOP);
  await shows(page, "#ranking", "Filler");
  await page.locator("#watch").evaluate((card) => card.removeAttribute("hidden"));
  await page.getByText("Look up an exact key").click();
  await page.evaluate(() => scrollTo(0, document.body.scrollHeight));
  const [above, below] = await Promise.all([".focus", ".budget"].map((part) => page.locator(part).boundingBox()));
  assert.ok(above && below && above.y + above.height <= below.y, JSON.stringify([above, below]));
});

test("shows the catalogue's results on the screen, and adds an album to them when it comes out", async () => {
  const page = await open({}, LAPTOP);
  await shows(page, "#ranking", "Lanterns");
  await page.getByLabel("Search").pressSequentially("Harbour");
  await shows(page, "#names-found", "Harbourlabel");
  await shows(page, "#ranking", "Filler");
  const box = await page.locator("#names-found").boundingBox();
  assert.ok(box && box.y + box.height <= LAPTOP.viewport.height, JSON.stringify(box));
  await cluster.advanceTo("2026-03-02T06:10:00Z");
  await shows(page, "#names-found", "Harbour Lights");
});

// Typed names lead to the keys that they mean, and users' names leave the page as it is.
import assert from "node:assert/strict";
import { test } from "node:test";
import { alter, follow, PHONE, shows, startDashboard } from "./browser.js";

const LONG_ARTIST = "Orchestra".repeat(30);
const REVERSING = "Tide\u2069\u202e one two";

const time = "2026-03-06T00:00:00Z";
const { cluster, open } = await startDashboard("caps.points = 120", time);
for (const region of ["US", "DE", "FR", "unknown"]) await cluster.play(3000, { track: "trk:1", region, time });
await cluster.play(3000, { track: "trk:2", region: "fr", time });
await cluster.play(3000, { track: REVERSING, region: "US", time });
await cluster.advanceTo("2026-03-06T00:01:00Z");
await cluster.call("operator", "catalogue", [
  { track: "trk:1", title: "Paper Lanterns", artist: LONG_ARTIST },
  { track: "trk:2", title: "Velvet Highway" },
  { track: "trk:3", title: "Unheard" },
  { track: REVERSING, title: REVERSING, artist: "Ada" },
]);

/**
 * The page knows only the largest rows. Here those are the ones that fit.
 * @param {(row: Row) => boolean} fits
 */
async function openLookUp(fits) {
  const page = await open({});
  await alter(page, /^(?!.*_search=).*v1\/top.*_n=1000(&|$)/, (body) =>
    JSON.stringify({ rows: JSON.parse(body).rows.filter(fits) }),
  );
  await page.reload();
  await page.getByText("Look up an exact key").click();
  /** @type {(track: string, region: string) => Promise<void>} */
  const lookUp = async (track, region) => {
    await page.locator("[name=track]").fill(track);
    await page.locator("[name=region]").fill(region);
    await page.keyboard.press("Enter");
  };
  return { page, lookUp };
}

test("takes a country by its name though some region is no code", async () => {
  const { page, lookUp } = await openLookUp(() => true);
  await lookUp("trk:1", "Sweden");
  await shows(page, "#exact-key", /track = "trk:1", region = "SE"/);
});

test("reads a region in lower case as it is typed only if it is listed so", async () => {
  const { page, lookUp } = await openLookUp(({ region }) => region === "US" || region === "FR");
  await lookUp("trk:2", "fr");
  await shows(page, "#exact-key", /track = "trk:2", region = "fr"/);
  await lookUp("trk:1", "se");
  await shows(page, "#exact-key", /track = "trk:1", region = "SE"/);
  await lookUp("trk:1", "fr");
  await shows(page, "#exact-key", /track = "trk:1", region = "FR"/);
  await follow(page, "Look it up as typed");
  await shows(page, "#exact-key", /track = "trk:1", region = "fr"/);
});

test("finds a listed region outside the largest rows in any case", async () => {
  const { page, lookUp } = await openLookUp(({ region }) => region === "US");
  await lookUp("trk:1", " de ");
  await shows(page, "#exact-key", /track = "trk:1", region = "DE"/);
  await lookUp("paper lanterns", "Unknown");
  await shows(page, "#exact-key", /track = "trk:1", region = "unknown"/);
  await lookUp("trk:3", "de");
  await shows(page, "#exact-key", /track = "trk:3", region = "DE"/);
});

test("prefers the spelling under which the track is listed to another track's", async () => {
  const { page, lookUp } = await openLookUp(() => true);
  await lookUp("trk:1", "fr");
  await shows(page, "#exact-key", /track = "trk:1", region = "FR"/);
  await lookUp("trk:2", "France");
  await shows(page, "#exact-key", /track = "trk:2", region = "fr"/);
});

test("spells a country as most regions are spelt", async () => {
  const { page, lookUp } = await openLookUp(({ region }) => region === "fr");
  await lookUp("trk:2", "Sweden");
  await shows(page, "#exact-key", /region = "se"/);
});

test("finds a title outside the largest rows in any case, or says that it found none", async () => {
  const { page, lookUp } = await openLookUp(({ track }) => track === "trk:1");
  await lookUp("velvet HIGHWAY", "US");
  await shows(page, "#exact-key", /track = "trk:2"/);
  await lookUp("unheard", "US");
  await shows(page, "#look-up-note", "No listed track has that name");
  await shows(page, "#exact-key", /track = "trk:2"/);
  await lookUp("trk:3", "US");
  await shows(page, "#key-name", "Unheard");
});

test("says so when a title cannot be looked up", async () => {
  const { page, lookUp } = await openLookUp(() => true);
  await page.route(/v1\/counts/, (route) =>
    route.request().postData()?.includes('"title"')
      ? route.fulfill({ status: 503, json: { detail: "Ask another node." } })
      : route.continue(),
  );
  await lookUp("Unheard", "US");
  await shows(page, "#look-up-note", "Nothing was looked up. Ask another node.");
  assert.equal(page.url(), `${cluster.url}/#`);
});

test("lets no name turn a line around", async () => {
  const page = await open({ search: "Tide" });
  await shows(page, "#key-name", "Tide");
  assert.doesNotMatch(await page.locator("main").innerText(), /[\u2069\u202e]/);
  assert.equal(
    await page.locator("#exact-key").textContent(),
    String.raw`track = "Tide\u2069\u202e one two", region = "US"`,
  );
});

test("fits a long artist on a phone", async () => {
  const page = await open({ "only.artist": LONG_ARTIST }, PHONE);
  await shows(page, "#key-details", LONG_ARTIST);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), PHONE.viewport.width);
});

test("states the default budget, and gives so small an audience no estimate", async () => {
  const page = await open({});
  await shows(page, "#budget", /ε = 2 a day.*7\.39 times.*1 in 1 billion/);
  await shows(page, "#figures", /Events in the day[\d,]+ or more at least/);
});

// The page shows what was asked for, all of it, and says when it cannot. The cluster is four hours into its second day.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { alter, download, PHONE, shows, startDashboard } from "./browser.js";

const LAPTOP = { viewport: { width: 1280, height: 800 } };

// So few listeners need a large budget to get estimates.
const { cluster, open } = await startDashboard(
  `privacy.epsilon = 500\nestimate = {share = 0.4, by = []}\ncaps.points = 120`,
  "2026-03-05T00:00:00Z",
);
await cluster.play(3000, { track: "old", region: "TR", time: "2026-03-05T00:00:00Z" });
await cluster.play(3000, { track: "hit", region: "GB", time: "2026-03-05T00:00:00Z" });
for (const hour of [0, 1, 3]) {
  const time = `2026-03-06T0${hour}:00:00Z`;
  await cluster.advanceTo(time);
  await cluster.play(6000, { track: "hit", region: "GB", time });
}
for (let track = 0; track < 12; track++)
  await cluster.play(400, { track: `t${track}`, region: "US", time: "2026-03-06T03:00:00Z" });
await cluster.advanceTo("2026-03-06T04:00:00Z");
await cluster.call("operator", "catalogue", [
  { track: "hit", title: "Déjà Vu", artist: "Beyoncé" },
  { track: "old", title: "Yesterday’s Hit", artist: "Ada" },
  { track: "t0", title: "Deja Vu", artist: "Olivia" },
  { track: "t1", title: "Don’t Stop", artist: "Ada" },
  { track: "t2", title: "Home", artist: "Ada" },
  { track: "unplayed", title: "Home", artist: "Bo" },
]);

/** @typedef {import("playwright-core").Page} Page */

/** @type {(page: Page, track: string, region: string) => Promise<void>} */
async function lookUp(page, track, region) {
  await page.locator("#ranking").waitFor();
  if (!(await page.locator("[name=track]").isVisible())) await page.getByText("Look up an exact key").click();
  await page.locator("[name=track]").fill(track);
  await page.locator("[name=region]").fill(region);
  await page.keyboard.press("Enter");
}

/**
 * Gives the chart each day's first four hours, with estimates that equal the counts unless `change` says otherwise.
 * @type {(page: Page, change: (row: Row) => Partial<Row>) => Promise<void>}
 */
async function alterHours(page, change) {
  /** @param {Row} row */
  const altered = (row) => ({
    ...row,
    change_estimate: row.change,
    change_estimate_low: row.change_low,
    change_estimate_high: row.change_high,
    change_saturated: false,
    ...change(row),
  });
  await alter(page, /v1\/series/, (body) => JSON.stringify({ rows: JSON.parse(body).rows.slice(0, 4).map(altered) }));
  await page.reload();
  await shows(page, "#key-name", "Déjà Vu");
}

const NO_ESTIMATE = { change_estimate: null, change_estimate_high: null, change_saturated: true };

/**
 * For each of four hours, how many rows of pixels in its bar's middle are coloured, not grey.
 * @param {Page} page
 */
const colouredHeights = (page) =>
  page.locator("#chart canvas").evaluate(async (/** @type {HTMLCanvasElement} */ canvas) => {
    await new Promise(requestAnimationFrame);
    const plot = /** @type {HTMLElement} */ (canvas.parentElement?.querySelector(".u-over"));
    const { width, height } = canvas;
    const pixels = canvas.getContext("2d")?.getImageData(0, 0, width, height).data ?? [];
    /** @param {number} pixel */
    const isBlue = (pixel) => Number(pixels[4 * pixel + 2]) - Number(pixels[4 * pixel]) > 30;
    return [...Array(4).keys()].map((hour) => {
      const left = Math.round(plot.offsetLeft + (plot.offsetWidth * (hour + 0.5)) / 4) - 1;
      return [...Array(height).keys()].filter((top) => isBlue(top * width + left)).length;
    });
  });

test("takes a country by any of its names, and reads nothing for a region that does not exist", async () => {
  const page = await open({});
  for (const [typed, code] of Object.entries({ UK: "GB", USA: "US", "u.k.": "GB", Turkey: "TR", swe: "SE" })) {
    await lookUp(page, "hit", typed);
    await shows(page, "#exact-key", `track = "hit", region = "${code}"`);
  }
  await lookUp(page, "hit", "Narnia");
  await shows(page, "#look-up-note", "No such region: no listed key has “Narnia”");
  await shows(page, "#exact-key", `region = "SE"`);
  await shows(await open({ "key.track": "hit", "key.region": "UK" }), "#caveat", "Listed keys spell this region GB");
});

test("asks which track is meant when several have the title, listed or not", async () => {
  const page = await open({});
  await lookUp(page, "home", "US");
  await shows(page, "#look-up-note", /Which track do you mean\?HomeAdat2HomeBounplayed$/);
  assert.equal(page.url(), `${cluster.url}/#`);
  await page.locator("#look-up-note a", { hasText: "Bo" }).click();
  await shows(page, "#exact-key", `track = "unplayed"`);
  await lookUp(page, "Deja Vu", "GB");
  await shows(page, "#look-up-note", /Beyoncé.*Olivia/);
  await lookUp(page, "beyonce - deja vu", "GB");
  await shows(page, "#exact-key", `track = "hit"`);
});

test("searches without accents, with any apostrophe, and for an artist and a title", async () => {
  const page = await open({});
  for (const [typed, found] of Object.entries({ beyonce: "Déjà", "don't stop": "Don’t", "olivia deja vu": "Deja" })) {
    await page.getByLabel("Search", { exact: true }).fill(typed);
    await shows(page, "#ranking li:only-child", found);
  }
});

test("draws no count among bars of estimates, and no whisker on an empty hour", async () => {
  const page = await open({ chart: "hourly" });
  // The empty hour gets a wide interval, as at an ordinary budget.
  const empty = { change_low: -4000, change_estimate_low: -4000, change_estimate_high: 4000 };
  await alterHours(page, ({ minute }) => (minute.includes("T01") ? NO_ESTIMATE : minute.includes("T02") ? empty : {}));
  await page.locator("#legend-gap").waitFor();
  await shows(page, "#legend-bar", "Estimated events");
  assert.deepEqual((await colouredHeights(page)).map(Boolean), [true, false, false, true]);
});

test("draws every bar from counts if most hours have no estimate", async () => {
  const page = await open({ chart: "hourly" });
  await alterHours(page, ({ minute }) =>
    minute.includes("T00") ? { change_estimate: 60_000, change_estimate_high: 61_000 } : NO_ESTIMATE,
  );
  await shows(page, "#legend-bar", "Count after caps");
  const [first = 0, second = 0] = await colouredHeights(page);
  assert.ok(first > 100 && Math.abs(first - second) < 10, `${first} and ${second}`);
});

test("says after midnight that the day started again, and still finds yesterday's hit", async () => {
  const page = await open({});
  await shows(page, "#new-day", "Counts started again at midnight UTC, 4 hours ago");
  await lookUp(page, "yesterday's hit", "Turkey");
  await shows(page, "#caveat", "It was listed the day before");
  assert.doesNotMatch(await page.locator("#caveat").innerText(), /spelling/);
  await page.getByText("See the day before").click();
  await page.locator("#new-day").waitFor({ state: "hidden" });
});

for (const device of [LAPTOP, PHONE]) {
  test(`shows a look-up's heading and warning ${device.viewport.width} pixels wide, and drops old notes`, async () => {
    const page = await open({}, device);
    await lookUp(page, "unplayed", "usa");
    await shows(page, "#caveat", "not listed");
    await shows(page, "#look-up-note", "another spelling");
    for (const part of ["#key-name", "#caveat", ...(device === LAPTOP ? ["#chart", "#legend"] : [])]) {
      const { y = NaN, height = NaN } = (await page.locator(part).boundingBox()) ?? {};
      assert.ok(y >= 0 && y + height <= device.viewport.height, `${part} is at ${y}`);
    }
    await page.locator("#ranking a").first().click();
    await shows(page, "#key-name", "Déjà Vu");
    assert.equal(await page.locator("#look-up-note").textContent(), "");
  });
}

test("fits its legend and its rows' warnings on a narrow phone", async () => {
  const page = await open({ chart: "hourly", list: "rising" }, { viewport: { width: 320, height: 640 } });
  await alter(page, /v1\/risers/, (body) => body.replaceAll(/(change(_estimate)?_low":)\d+/g, "$1-1"));
  await alterHours(page, ({ minute }) => (minute.includes("T01") ? NO_ESTIMATE : { delayed: true }));
  await page.locator("#legend-gap").waitFor();
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 320);
  await shows(page, "#ranking .margin", "Cannot be told from zero");
  const cut = await page
    .locator(".about, .margin, ol a")
    .evaluateAll((all) => all.filter((one) => one.scrollWidth > one.clientWidth));
  assert.equal(cut.length, 0);
});

test("downloads the changes against the day before that the ranking shows", async () => {
  const page = await open({ "only.region": "GB" });
  await shows(page, "#ranking", /▲ \d+%/);
  const shown = Number((await page.locator("#ranking .up").innerText()).replace(/\D/g, ""));
  const { name, lines } = await download(page, "changes as NDJSON");
  assert.match(name, /^hushcount-against-the-day-before-/);
  const [row] = lines.map((line) => JSON.parse(line));
  assert.deepEqual([row.track, Math.round((100 * row.movement) / row.earlier_events)], ["hit", shown]);
});

test("waits as long as a 429 asks, and then shows the counts", async () => {
  const page = await open({});
  await shows(page, "#key-name", "Déjà Vu");
  /** @type {number[]} */
  const askedAt = [];
  await page.route(/v1\/risers/, (route) =>
    askedAt.push(performance.now()) === 1
      ? route.fulfill({ status: 429, headers: { "Retry-After": "2" }, json: { detail: "Over its limit." } })
      : route.continue(),
  );
  await page.getByRole("link", { name: "Rising" }).click();
  await shows(page, "#ranking", "in the day");
  assert.ok(Number(askedAt[1]) - Number(askedAt[0]) > 1900, String(askedAt));
});

test("shows a token with a scope only its own tracks, and says so", async () => {
  const sha256 = createHash("sha256").update("secret").digest("hex");
  await cluster.call("operator", "admin/create-token", {
    token: { name: "ada", role: "analyst", sha256, grant: { where: { artist: ["Ada"] } } },
  });
  const page = await open({ token: "secret" });
  await shows(page, "#scope", "Only artist Ada");
  await shows(page, "#ranking li:nth-child(2):last-child", "Ada");
  for (const track of ["t0", "Déjà Vu"]) {
    await lookUp(page, track, "GB");
    await shows(page, "#look-up-note", "No listed track has that name");
  }
  await lookUp(page, "Home", "US");
  await shows(page, "#exact-key", `track = "t2"`);
  await shows(
    await open({ token: "secret", "key.track": "hit", "key.region": "GB" }),
    "#look-up-note",
    "There is no key",
  );
});

test("marks delayed periods, and claims no rise or fall for them", async () => {
  const page = await open({ chart: "hourly" });
  await alter(page, /v1\/(counts|risers)/, (body) =>
    body.replaceAll(`"missing_minutes"`, `"delayed":true,$&`).replaceAll(/,"delayed":(false|null)/g, ""),
  );
  await alterHours(page, ({ minute }) => ({ delayed: minute.includes("T01") }));
  await shows(page, "#caveat", "The feed was delayed");
  await shows(page, "#figures", /Last hour.*delayed.*Not comparable/);
  assert.doesNotMatch(await page.locator("#ranking").innerText(), /[▲▼]|New/);
  await page.locator("#legend-delayed").waitFor();
  const [first = 0, second = 0] = await colouredHeights(page);
  assert.ok(first > 100 && second < 10, `${first} and ${second}`);
  await page.getByRole("link", { name: "Rising" }).click();
  await shows(page, "#ranking .quality", "delayed");
});

test("marks a key that may be listed by chance", async () => {
  const page = await open({});
  await alter(page, /v1\/(counts|series)/, (body) =>
    body
      .replaceAll(/"unconfirmed":false,?/g, "")
      .replaceAll(",}", "}")
      .replaceAll(`"count"`, `"unconfirmed":true,$&`),
  );
  await page.reload();
  await shows(page, "#caveat", "Perhaps nobody has played it");
  await shows(page, "#figures .quality", "Cannot be told from zero");
});

test("calls a count a lower bound if nothing measured what its caps refused", async () => {
  const page = await open({ page: "artist", name: "Beyoncé", "only.region": "GB" });
  await alter(page, /v1\/counts/, (body) => body.replaceAll(/("change_(?:estimate\w*|saturated)":)[^,}]+/g, "$1null"));
  await page.reload();
  await shows(page, "#profile-totals", "or more at least");
});

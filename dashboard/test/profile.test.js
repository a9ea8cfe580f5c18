// The pages of albums, artists and tracks, on a cluster without noise. Two albums come out a day apart, at 05:00 UTC.
import assert from "node:assert/strict";
import { test } from "node:test";
import { alter, download, follow, PHONE, shows, startDashboard, typeOver } from "./browser.js";

const { cluster, open } = await startDashboard(
  `privacy.epsilon = 1e7\nestimate.share = 0\nrollups = [{key = ["track"], share = 0.2}, {key = ["track", "type"], share = 0.2}]`,
  "2026-03-03T00:00:00Z",
);
await cluster.call("operator", "catalogue", [
  { track: "a1", title: "Lanterns", artist: "Ada", album: "Low Tide", released: "2026-03-06" },
  { track: "a2", title: "Velvet", artist: "Ada", album: "Low Tide", released: "2026-03-06" },
  { track: "b1", title: "Attic", artist: "Bo", album: "High Noon", released: "2026-03-05" },
]);
for (const [time, listeners, track, region, type] of /** @type {const} */ ([
  ["2026-03-05T05:00:00Z", 700, "b1", "US", "play"],
  ["2026-03-06T05:00:00Z", 1000, "a1", "US", "play"],
  ["2026-03-06T05:00:00Z", 200, "a2", "DE", "skip"],
  ["2026-03-06T05:00:00Z", 90, "b1", "US", "play"],
  ["2026-03-07T02:00:00Z", 400, "a1", "DE", "play"],
  ["2026-03-07T05:00:00Z", 50, "b1", "US", "play"],
])) {
  await cluster.advanceTo(time);
  await cluster.play(listeners, { track, region, type, time });
}
await cluster.advanceTo("2026-03-07T06:00:00Z");

/** @type {(page: import("./browser.js").Page, text: string) => Promise<void>} */
async function compareWith(page, text) {
  await page.getByLabel("Compare with").fill(text);
  await page.keyboard.press("Enter");
}

test("leads from a track to its album, with its total since release by region and by type", async () => {
  const page = await open({ "key.track": "a1" }, PHONE);
  await follow(page, "Low Tide");
  await shows(page, "#profile-totals", /Low Tide.*1,600.*good.*since release on 2026-03-06/);
  await shows(page, "#profile-parts", /By regionUnited States1,000.*Germany600.*By typeplay1,400.*skip200/);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), PHONE.viewport.width);
  await page.getByRole("combobox", { name: "region" }).selectOption("DE");
  await shows(page, "#profile-totals .value", /^600$/);
  await follow(page, "← Back to the ranking");
  await shows(page, "#key-name", "Lanterns");
});

test("sets two albums side by side, by the clock or by hours since release", async () => {
  const page = await open({ page: "album", name: "Low Tide" });
  await compareWith(page, "High Noon");
  await shows(page, "#profile-totals", /High Noon✕140.*from 2026-03-06/);
  await follow(page, "Since release");
  await shows(page, "#profile-totals", /High Noon✕790.*first 30 hours since release on 2026-03-05/);
  // The chart has the 48 hours of the earlier album's first two days.
  for (let hour = 48; hour >= 6; hour--) await page.locator("#trends").press("ArrowLeft");
  await shows(page, "#trends-readout", /^Hour 6Low Tide 1,200 .*High Noon 700 /);
  await page.getByLabel("Remove High Noon").click();
  await shows(page, "#profile-totals > :only-child", "Low Tide");
});

test("starts a release that has only a date at the zone's midnight", async () => {
  const page = await open({
    page: "album",
    name: "High Noon",
    with: "Low Tide",
    align: "release",
    zone: "Asia/Kolkata",
  });
  await shows(
    page,
    "#profile-totals",
    /High Noon\D*790.*first 35 hours 30 minutes.*Low Tide✕1,600.*first 35 hours 30 minutes/,
  );
  await shows(page, "#profile-parts", /United States790/);
});

test("takes any days in any time zone, and says what has no release", async () => {
  const page = await open({ page: "artist", name: "Ada", to: "2026-03-06" });
  await shows(page, "#profile-totals .value", /^1,200$/);
  await shows(page, "#profile-note", "3 days have no release");
  await shows(page, "#profile-totals", "from 2026-02-28 to 2026-03-06, less 3 days without counts");
  await typeOver(page, "Time zone", "America/New_York\n");
  await shows(page, "#profile-totals .value", /^1,600$/);
  await page.locator("#trends").press("ArrowLeft");
  await shows(page, "#trends-readout", /^03-06Ada 1,600 /);
});

test("names a track by its title, and says so when a name is unknown", async () => {
  await shows(await open({ page: "track", name: "a2" }), "#profile-totals", /Velvet.*200.*since release/);
  await shows(await open({ page: "track", name: "Velvet" }), "#profile-note", "a title in its place");
  await shows(await open({ page: "album", name: "Low Tide", with: "Nothing" }), "#compare-note", `album "Nothing"`);
  await shows(await open({ page: "album", name: "Nothing" }), "#problem", `There is no album "Nothing"`);
});

test("compares with a track that is given by its title", async () => {
  const page = await open({ page: "track", name: "a1" });
  await compareWith(page, "Cellar");
  await shows(page, "#compare-note", `no track "Cellar"`);
  await compareWith(page, "Attic");
  await shows(page, "#profile-totals > :nth-child(2):last-child", /^Attic✕140/);
});

test("reaches past the UTC day from which it was opened", async () => {
  const page = await open({ day: "2026-03-06", "key.track": "a1" });
  await shows(page, "#figures", "23:00 through 23:59");
  await follow(page, "Ada");
  await shows(page, "#profile-totals .value", /^1,200$/);
  await typeOver(page, "Time zone", "America/Los_Angeles\n");
  await shows(page, "#profile-totals .value", /^1,600$/);
  await shows(
    await open({ day: "2026-03-05", page: "artist", name: "Bo", to: "2026-03-06" }),
    "#profile-totals",
    "790",
  );
});

test("reads out the count where it draws counts", async () => {
  const page = await open({});
  await alter(page, /v1\/series/, (body) => {
    const answer = JSON.parse(body);
    const estimate = {
      change_estimate: 77,
      change_estimate_low: 70,
      change_estimate_high: 80,
      change_saturated: false,
    };
    Object.assign(answer.rows.at(-1), estimate);
    return JSON.stringify(answer);
  });
  await shows(page, "#figures", "Events in the day");
  await page.evaluate(() => location.assign("#page=artist&name=Bo"));
  await shows(page, "#trends-legend", "Count after caps");
  await page.locator("#trends").press("ArrowLeft");
  await shows(page, "#trends-readout", /^03-07Bo 50 so far/);
});

test("keeps a track's country over several days, and says when a page is worldwide", async () => {
  const page = await open({ "key.track": "a1", "key.region": "DE" }, PHONE);
  await page.getByRole("link", { name: "Over several days" }).click();
  await shows(page, "#profile-name", "Germany");
  await shows(page, "#profile-totals .value", /^400$/);
  assert.equal(await page.evaluate(() => scrollY), 0);
  await page.getByRole("combobox", { name: "region" }).selectOption("");
  await shows(page, "#profile-name", "Worldwide");
});

test("keeps its controls when the days are refused", async () => {
  const page = await open({ page: "artist", name: "Ada", from: "2026-03-06", to: "2026-03-05" });
  await shows(page, "#days-note", "not after the last");
  assert.equal(await page.locator("#profile-totals").isVisible(), false);
  await page.getByLabel("Last day").fill("2026-03-06");
  await shows(page, "#profile-totals .value", /^1,200$/);
  await page.getByLabel("First day").fill("2020-03-06");
  await shows(page, "#days-note", "400");
});

test("keeps its figures, and names the field at fault, when a wrong day is typed", async () => {
  const page = await open({ page: "artist", name: "Ada", from: "2026-03-05", to: "2026-03-06" });
  const stays = () => shows(page, "#profile-totals", /1,200.*from 2026-03-05 to 2026-03-06/);
  await stays();
  await page.getByLabel("First day").fill("1927-03-05");
  await shows(page, "#profile-from-note", "First day: 1927-03-05 is not a date from 1971-01-01 to 2026-03-07");
  await page.getByLabel("First day").fill("2026-03-07");
  await shows(page, "#days-note", /not after the last.*figures have not changed/);
  await stays();
  await page.goBack();
  await page.locator("#days-note").waitFor({ state: "hidden" });
  assert.equal(await page.locator("#profile-from:focus").inputValue(), "2026-03-05");
  for (const day of ["2026-03-09", "20277-03-06"]) {
    await page.getByLabel("Last day").fill(day);
    await shows(page, "#profile-to-note", /^Last day: .* is not a date from/);
    await stays();
  }
});

test("goes back to the ranking without the country that a track's page brought along", async () => {
  const page = await open({ "key.track": "a1", "key.region": "DE" });
  await page.getByRole("link", { name: "Over several days" }).click();
  await shows(page, "#profile-totals .value", /^400$/);
  await follow(page, "← Back to the ranking");
  await follow(page, "Low Tide");
  await shows(page, "#profile-totals", /Low Tide.*1,600/);
});

test("saves what it shows", async () => {
  const page = await open({ page: "artist", name: "Ada", with: "Bo", from: "2026-03-04", "only.region": "US" });
  await shows(page, "#profile-totals", /Ada.*1,000.*Bo✕840/);
  const { name, lines } = await download(page, "Download CSV");
  assert.equal(name, "hushcount-artist-Ada-Bo-US-2026-03-04-to-2026-03-07-2026-03-07T0559Z.csv");
  assert.deepEqual(lines.slice(0, 2), [
    "by,name,id,title,part,figure,low,high,quality,unit,only,first_minute,last_minute,missing_minutes",
    `"total","Ada",,"Ada",,1000,1000,1000,"good","events","region=US","2026-03-04T00:00:00Z","2026-03-07T05:59:00Z",0`,
  ]);
  const days = lines.filter((line) => line.startsWith(`"day","Bo"`));
  assert.deepEqual(
    days.map((line) => line.split(",")[5]),
    ["0", "700", "90", "50"],
  );
});

test("has a legible time axis and a large enough ✕ on a phone", async () => {
  const page = await open({ page: "album", name: "Low Tide", with: "High Noon", from: "2026-03-05" }, PHONE);
  await page.addInitScript(() => {
    const { fillText } = CanvasRenderingContext2D.prototype;
    CanvasRenderingContext2D.prototype.fillText = function (text, x, y) {
      this.canvas.dataset.texts += ` ${text}`;
      fillText.call(this, text, x, y);
    };
  });
  await page.reload();
  await page.locator(`#trends canvas[data-texts*="03-05"][data-texts*="03-06"][data-texts*="03-07"]`).waitFor();
  const box = await page.getByLabel("Remove High Noon").boundingBox();
  assert.ok(box && box.width >= 40 && box.height >= 40, JSON.stringify(box));
});

test("draws counts where many periods have no estimate", async () => {
  const page = await open({});
  await alter(page, /v1\/series/, (body) => {
    const answer = JSON.parse(body);
    const estimate = { change_estimate: 77, change_estimate_low: 70, change_estimate_high: 80 };
    for (const row of answer.rows.slice(-2)) Object.assign(row, estimate, { change_saturated: false });
    return JSON.stringify(answer);
  });
  await shows(page, "#figures", "Events in the day");
  await page.evaluate(() => location.assign("#page=artist&name=Bo"));
  await shows(page, "#trends-legend", "Count after caps");
});

test("keeps its figures when a compared name is misspelt", async () => {
  const page = await open({ page: "artist", name: "Ada" });
  await compareWith(page, "Boo");
  await shows(page, "#compare-note", `no artist "Boo"`);
  assert.equal(await page.getByLabel("Compare with").inputValue(), "Boo");
  await shows(page, "#profile-totals > :only-child", /Ada.*1,600/);
  await compareWith(page, "bo");
  await shows(page, "#profile-totals", /Bo✕840/);
  assert.equal(await page.locator("#compare-note").textContent(), "");
});

test("aligns albums by their times of release, whatever the date of an earlier single", async () => {
  await cluster.call("operator", "catalogue", [
    { track: "a0", album: "Low Tide", released: "2026-01-09" },
    { track: "a1", album: "Low Tide", released: "2026-03-06T05:00Z" },
    { track: "a2", album: "Low Tide", released: "2026-03-06T05:00Z" },
    { track: "b1", album: "High Noon", released: "2026-03-05T03:30Z" },
  ]);
  const page = await open({ page: "album", name: "Low Tide", with: "High Noon", align: "release" });
  await shows(page, "#profile-totals", /Low Tide\D*1,600.*first 25 hours since release on 2026-03-06.*High Noon/);
  // Its next 90 plays came in its 26th hour, which the newer album has not had yet.
  await shows(page, "#profile-totals", /High Noon✕700.*first 25 hours since release on 2026-03-05/);
  // High Noon's first plays came 90 minutes after its release.
  for (const zone of ["UTC", "Asia/Kathmandu"]) {
    const zoned = await open({ page: "album", name: "Low Tide", with: "High Noon", align: "release", zone });
    await shows(zoned, "#profile-totals", "High Noon");
    for (let hour = 48; hour >= 1; hour--) await zoned.locator("#trends").press("ArrowLeft");
    await shows(zoned, "#trends-readout", /^Hour 1Low Tide 1,200 .*High Noon 0 /);
    await zoned.locator("#trends").press("ArrowRight");
    await shows(zoned, "#trends-readout", /^Hour 2Low Tide 0 .*High Noon 700 /);
  }
});

test("counts days from the time of release too", async () => {
  await cluster.call("operator", "catalogue", [
    { track: "a1", album: "Low Tide", released: "2026-03-06T04:43Z" },
    { track: "b1", album: "High Noon", released: "2026-03-04T22:00Z" },
  ]);
  const page = await open({ page: "album", name: "Low Tide", with: "High Noon", align: "release", from: "2026-03-03" });
  await shows(page, "#trends-legend", "per day");
  for (let day = 3; day >= 1; day--) await page.locator("#trends").press("ArrowLeft");
  await shows(page, "#trends-readout", /^Day 1Low Tide 1,400 .*High Noon 700 /);
});

test("asks which track is meant when two have the title", async () => {
  await cluster.call("operator", "catalogue/remove", {});
  await cluster.call("operator", "catalogue", [
    { track: "a2", title: "Attic", artist: "Ada" },
    { track: "b1", title: "Attic", artist: "Bo" },
  ]);
  const page = await open({ page: "track", name: "a1" });
  await compareWith(page, "Attic");
  await page.locator("#compare-note a", { hasText: "Bo" }).click();
  await shows(page, "#profile-totals", /Attic✕840/);
  await shows(await open({ page: "track", name: "a2", with: "b1" }), "#profile-totals", /Attic \(Ada\).*Attic \(Bo\)/);
});

test("counts since release from its time, and not from midnight", async () => {
  await cluster.call("operator", "catalogue", [{ track: "a1", album: "Low Tide", released: "2026-03-06T12:00Z" }]);
  await shows(await open({ page: "album", name: "Low Tide" }), "#profile-totals", /Low Tide\D*400.*since release/);
});

test("keeps two albums of one name apart", async () => {
  await cluster.call("operator", "catalogue/remove", {});
  await cluster.call("operator", "catalogue", [
    { track: "a1", artist: "Ada", album: "Hits", album_id: "x", label: "Harbour" },
    { track: "a1", artist: "Ada", album: "Low; Tide", album_id: "z", label: "Harbour" },
    { track: "b1", artist: "Bo", album: "Hits", album_id: "y", label: "Attic" },
  ]);
  const page = await open({ "key.track": "a1", day: "2026-03-06", by: "album" });
  await shows(page, "#ranking", /HitsAda · Harbour1,000.*HitsBo · Attic90/);
  await shows(page, "#key-details a", /^Low; Tide$/);
  await page.locator("#ranking a", { hasText: "Attic" }).click();
  await shows(page, "#ranking li:only-child", "b1");
  await follow(page, "Hits");
  await shows(page, "#profile-name", "Bo · Attic");
  await shows(page, "#profile-totals .value", /^790$/);
  await compareWith(page, "hits");
  await page.locator("#compare-note a", { hasText: "Ada" }).click();
  await shows(page, "#profile-totals", /Hits \(Bo · Attic\).*790.*Hits \(Ada · Harbour\)✕1,000/);

  const unclear = await open({ page: "album", name: "Hits" });
  await unclear.locator("#profile-note a", { hasText: "Attic" }).click();
  await shows(unclear, "#profile-totals .value", /^840$/);
});

test("finds an artist or a label that has no listed track, and saves a formula's name as text", async () => {
  await cluster.call("operator", "catalogue", [{ track: "c1", artist: `=Çy; "1"`, label: "Cyclone" }]);
  const page = await open({ search: "cy" });
  await shows(page, "#names-found", /=Çyartist · CycloneCyclonelabel/);
  await page.locator("#names-found a").first().click();
  await shows(page, "#profile-totals", "Cannot be told from zero");
  assert.ok((await download(page, "Download CSV")).lines[1]?.startsWith(`"total","'=Çy",,"'=Çy",,0,`));
});

test("answers a misspelt track beside its field, also for a label's token", async () => {
  await cluster.call("operator", "catalogue", [{ track: "a1", label: "Harbour" }]);
  const page = await open({ page: "track", name: "a1" });
  await compareWith(page, "a9");
  await follow(page, "Compare it as typed");
  await shows(page, "#compare-note", "reads as noise");

  const token = await cluster.admin("token", "create", "harbour", "--role", "analyst", "--where", "label=Harbour");
  const scoped = await open({ token });
  await scoped.getByText("Look up an exact key").click();
  await scoped.locator("[name=track]").fill("a9");
  await scoped.locator("[name=region]").fill("DE");
  await scoped.keyboard.press("Enter");
  await shows(scoped, "#look-up-note", "No listed track has that name");
  await follow(scoped, "Look it up as typed");
  await shows(scoped, "#look-up-note", "within this token's scope");
  await shows(scoped, "#ranking", "a1");
});

// Draws the page of a track, album, artist or label.
import { linkTo, setting } from "./address.js";
import { answerOf, isDoubtful, qualityOf } from "./answers.js";
import { countsListeners } from "./api.js";
import { showCompare } from "./compare.js";
import { aim, bar, byId, el, fill, keep, say, showLinks } from "./dom.js";
import { formatNumber } from "./figures.js";
import { labelsOf, valueOf } from "./keys.js";
import { listOfNames } from "./names.js";
import { isPlaceField, nameOfValue } from "./places.js";
import { readsAsNoise } from "./profile.js";
import { linkToComparison, lineOf, withoutProfile } from "./profile-address.js";
import { showDays, watchZone } from "./profile-days.js";
import { offerProfile } from "./profile-download.js";
import { showTrends } from "./trends.js";
import { formatClock, formatDay, formatExactLength } from "./time.js";
import { spanOfWatch } from "./watch.js";

/** @typedef {import("./profile.js").Profile} Profile */
/** @typedef {import("./profile-figures.js").Figures} Figures */

const MOST_PARTS = 10;

/** The address of the figures on show, but for its days. */
let drawnAddress = "";

export function watchProfile() {
  aim(/** @type {HTMLAnchorElement} */ (byId("profile-back")), () => linkTo(withoutProfile()));
  watchZone();
}

/** @param {import("./dom.js").Child[]} note */
function showWithoutBody(...note) {
  byId("profile-body").hidden = true;
  fill(byId("profile-name"), el("bdi", {}, setting("name")));
  fill(byId("profile-note"), ...note);
}

/** @param {Name[]} namesakes */
export const showNamesakes = (namesakes) =>
  showWithoutBody(
    "Several have this name. Choose one, or search for it together with its artist.",
    listOfNames(namesakes, ({ id }) => linkTo({ id: id ?? "" })),
  );

/**
 * @param {Profile | undefined} profile none if no key counts its subject as a whole
 * @param {Row[]} largestRows
 */
export function showProfile(profile, largestRows) {
  if (!profile) return showWithoutBody("No rollup adds up all regions. Choose one above.");
  byId("profile-body").hidden = false;
  const { scene, kind, subjects, narrowed, figures } = profile;
  const worldwide = scene.privacy.key.some((field) => isPlaceField(field) && field !== kind && !(field in narrowed));
  fill(
    byId("profile-name"),
    el("bdi", {}, subjects[0]?.title),
    el("span", {}, kind),
    subjects[0]?.credits ? el("bdi", {}, subjects[0].credits) : undefined,
    ...labelsOf(new Map(Object.entries(narrowed))),
    worldwide && el("span", {}, "Worldwide"),
  );
  showDays(profile);
  showCompare(profile, largestRows);
  showSources(profile);
  // Each figure names its own days, so it may stay while other days are refused.
  const address = linkTo({ from: "", to: "" }) + scene.state;
  const stays = !figures && address === drawnAddress;
  say("days-note", profile.refusal + (stays ? " The figures have not changed." : ""));
  if (stays) return;
  drawnAddress = figures ? address : "";
  say("profile-note", noteOn(profile));
  byId("profile-align").hidden = !figures?.canAlign;
  for (const id of ["profile-figures", "profile-parts", "profile-download"]) byId(id).hidden = !figures;
  if (!figures) return;
  showAlignment(figures);
  showTotals(figures);
  showTrends(figures);
  showParts(figures);
  offerProfile(profile, figures);
}

/** @param {Profile} profile */
function showSources({ sources, source }) {
  byId("profile-sources").hidden = sources.length < 2;
  showLinks(
    byId("profile-sources"),
    sources.map(({ id, label }) => ({
      id,
      target: () => linkTo({ source: id }),
      current: id === source.id,
      content: [label],
    })),
  );
}

/** @param {Figures} figures */
function showAlignment({ aligned }) {
  showLinks(
    byId("profile-align"),
    Object.entries({ "": "By the clock", release: "Since release" }).map(([align, label]) => ({
      id: align,
      target: () => linkTo({ align }),
      current: aligned === Boolean(align),
      content: [label],
    })),
  );
}

/** @param {Profile} profile */
function noteOn({ scene, figures, rollupRefusal }) {
  if (!figures) return "";
  const { subjects, hourly, source } = figures;
  const missing = Math.max(...subjects.map(({ total }) => total?.missing_minutes ?? 0));
  return [
    rollupRefusal && `These figures add up its tracks, which have more noise than its own rollup. ${rollupRefusal}`,
    source.minute < scene.minute &&
      `This rollup is published ${source.view.publish}, and counts through ${formatDay(source.minute)} ${formatClock(source.minute)} UTC.`,
    subjects[0]?.unknown && readsAsNoise(subjects[0].name),
    missing > 0 && `Up to ${formatExactLength(missing)} have no release, and are left out.`,
    subjects.some(({ periods }) => periods.some((row) => row.change_incomplete)) &&
      `Some ${hourly ? "hours" : "days"} are incomplete: an unknown number of their events were lost on their way.`,
    subjects.some(({ periods }) => periods.some((row) => row.delayed)) &&
      `The feed was delayed in some ${hourly ? "hours" : "days"}, so a rise or fall there may be the feed's.`,
  ]
    .filter(Boolean)
    .join(" ");
}

/** @param {Row | undefined} row */
const unitOf = (row) =>
  row && countsListeners(row) ? `Daily listeners${Number(row.keys) > 1 ? " of its tracks" : ""}, added up` : "Events";

/** @param {Figures} figures */
function showTotals({ subjects, source: { type }, aligned, sharedMinutes, to, ongoing }) {
  keep(
    byId("profile-totals"),
    subjects.map((subject, place) => ({ id: lineOf(subject), subject, place })),
    () => el("div", {}, el("dt", {}, el("span", {}), el("a", {}, "✕")), el("dd", {}), el("dd", {}), el("dd", {})),
    (tile, { subject: { title, released, from, sinceRelease, total }, place }) => {
      const [heading, value, interval, since] = /** @type {[Element, Element, Element, Element]} */ ([
        ...tile.children,
      ]);
      const answer = answerOf(total, "change");
      tile.className = `trend-${place}`;
      fill(/** @type {Element} */ (heading.firstChild), el("bdi", {}, title));
      const remove = /** @type {HTMLAnchorElement} */ (heading.lastChild);
      aim(remove, () => linkToComparison(subjects.filter((_, other) => other > 0 && other !== place)));
      Object.assign(remove, { hidden: place === 0, ariaLabel: `Remove ${title}` });
      value.className = !answer || isDoubtful(answer) ? "value muted" : "value";
      fill(value, answer ? formatNumber(answer.value) : "Not published");
      fill(interval, answer && `${answer.interval} `, answer && qualityOf(answer));
      const span = aligned
        ? `in the first ${formatExactLength(sharedMinutes)} since release on ${released}`
        : ongoing
          ? `${sinceRelease ? "since release on" : "from"} ${from}`
          : `from ${from} to ${to}`;
      const gap = total?.missing_minutes ? `, less ${formatExactLength(total.missing_minutes)} without counts` : "";
      fill(since, `${unitOf(total)}${type ? ` (only ${type})` : ""} ${span}${gap}`);
    },
  );
}

/** @param {Figures["subjects"][0] | undefined} subject */
function firstPlaysOf(subject) {
  const { firstPlays: row, releasedAt } = subject ?? {};
  const answer = answerOf(row, "count");
  if (!row || !answer || !releasedAt) return undefined;
  return el(
    "section",
    { id: "first-plays", className: "card" },
    el("h3", {}, "First plays"),
    el("p", {}, el("b", {}, formatNumber(answer.value))),
    el("p", { className: "muted" }, `${answer.interval} `, qualityOf(answer)),
    el(
      "p",
      { className: "muted" },
      `Worldwide, ${spanOfWatch(releasedAt, row)}. A listener counts once for each track.`,
    ),
  );
}

/** @param {Figures} figures */
function showParts({ breakdowns, subjects }) {
  fill(
    byId("profile-parts"),
    firstPlaysOf(subjects[0]),
    ...breakdowns.map(({ id, rows, refusal }) => {
      const largest = answerOf(rows[0], "change")?.value ?? 0;
      /** @param {Row} row */
      const line = (row) => {
        const answer = answerOf(row, "change");
        return el(
          "li",
          {},
          el("bdi", { className: "subject" }, nameOfValue(id, valueOf(row, id))),
          bar((answer?.value ?? 0) / largest),
          el("span", { className: "amount" }, answer ? formatNumber(answer.value) : "Not listed"),
          el("span", { className: "margin" }, answer && `${answer.interval} `, answer && qualityOf(answer)),
        );
      };
      const more = rows.length > MOST_PARTS && el("span", {}, `the largest ${MOST_PARTS} of ${rows.length}`);
      return el(
        "section",
        { className: "card" },
        el("h3", {}, `By ${id}`, more),
        el(
          "p",
          { className: "muted" },
          refusal || (rows[0] && unitOf(rows[0]) !== unitOf(subjects[0]?.total) && unitOf(rows[0])),
        ),
        el("ol", {}, ...rows.slice(0, MOST_PARTS).map(line)),
      );
    }),
  );
}

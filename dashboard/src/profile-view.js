// Draws the page of a track, album, artist or label.
import { linkTo, setting } from "./address.js";
import { answerOf, isDoubtful, qualityOf } from "./answers.js";
import { aim, bar, byId, el, fill, inputById, keep, say, showLinks } from "./dom.js";
import { formatNumber } from "./figures.js";
import { labelsOf, valueOf } from "./keys.js";
import { nameOfValue } from "./places.js";
import { comparedNames, MOST_COMPARED } from "./profile.js";
import { showTrends } from "./trends.js";
import { formatExactLength, formatLength } from "./time.js";

/** @typedef {import("./profile.js").Profile} Profile */

const MOST_PARTS = 10;
const SETTINGS = ["from", "to", "zone"];

export function watchProfile() {
  aim(/** @type {HTMLAnchorElement} */ (byId("profile-back")), () =>
    linkTo(Object.fromEntries(["page", "name", "with", "from", "to", "align"].map((name) => [name, ""]))),
  );
  const zones = ["UTC", ...Intl.supportedValuesOf("timeZone")];
  fill(byId("profile-zone"), ...zones.map((value) => el("option", { value }, value.replaceAll("_", " "))));
  for (const name of SETTINGS) {
    const input = inputById(`profile-${name}`);
    input.onchange = () => input.validity.valid && location.assign(linkTo({ [name]: input.value }));
  }
  byId("profile-compare").onsubmit = (event) => {
    event.preventDefault();
    const input = inputById("profile-other");
    location.assign(linkTo({ with: [...comparedNames(), input.value.trim()].join("\n") }));
    input.value = "";
  };
}

/**
 * @param {Profile | undefined} profile none if no key counts its subject as a whole
 * @param {Row[]} largestRows
 */
export function showProfile(profile, largestRows) {
  byId("profile-body").hidden = !profile;
  if (!profile) {
    fill(byId("profile-name"), el("bdi", {}, setting("name")));
    return say("profile-note", "No rollup adds up all regions. Choose one above.");
  }
  const { kind, subjects, narrowed, canAlign, aligned } = profile;
  fill(
    byId("profile-name"),
    el("bdi", {}, subjects[0]?.title),
    el("span", {}, kind),
    ...labelsOf(new Map(Object.entries(narrowed))),
  );
  say("profile-note", noteOn(profile));
  for (const [name, value] of Object.entries({ from: profile.from, to: profile.to, zone: profile.zone })) {
    const input = inputById(`profile-${name}`);
    if (input instanceof HTMLSelectElement && ![...input.options].some((option) => option.value === value))
      input.append(el("option", { value }, value));
    if (input !== document.activeElement) input.value = value;
  }
  byId("profile-compare").hidden = subjects.length > MOST_COMPARED;
  inputById("profile-other").placeholder = `Another ${kind}`;
  if (inputById("profile-other") !== document.activeElement) {
    const others = new Map(
      largestRows.flatMap((row) =>
        String(row[kind] ?? "")
          .split("; ")
          .map((name) => [name, row]),
      ),
    );
    const isTitled = !["artist", "album", "label"].includes(kind);
    fill(
      byId("profile-others"),
      ...[...others].map(([value, row]) => el("option", { value, label: String((isTitled && row.title) || value) })),
    );
  }
  byId("profile-align").hidden = !canAlign;
  showLinks(
    byId("profile-align"),
    Object.entries({ "": "By the clock", release: "Since release" }).map(([align, label]) => ({
      id: align,
      target: () => linkTo({ align }),
      current: aligned === Boolean(align),
      content: [label],
    })),
  );
  showTotals(profile);
  showTrends(profile);
  showParts(profile);
}

/** @param {Profile} profile */
function noteOn({ subjects, hourly }) {
  const missing = Math.max(...subjects.map(({ total }) => total?.missing_minutes ?? 0));
  return [
    ...subjects
      .filter(({ unknown }) => unknown)
      .map(
        ({ name }) =>
          `"${name}" is neither listed today nor in the catalogue. A misspelt id, or a title in its place, reads as noise.`,
      ),
    missing > 0 && `Up to ${formatLength(missing)} have no release, and are left out.`,
    subjects.some(({ periods }) => periods.some((row) => row.delayed)) &&
      `The feed was delayed in some ${hourly ? "hours" : "days"}, so a rise or fall there may be the feed's.`,
  ]
    .filter(Boolean)
    .join(" ");
}

/** @param {Profile} profile */
function showTotals({ subjects, unit, aligned, sharedMinutes, to, today }) {
  const counted = unit.caps.per_key === 1 ? "Daily listeners of its tracks, added up" : "Events";
  keep(
    byId("profile-totals"),
    subjects.map((subject, place) => ({ id: subject.name, subject, place })),
    () => el("div", {}, el("dt", {}, el("span", {}), el("a", {}, "✕")), el("dd", {}), el("dd", {}), el("dd", {})),
    (tile, { subject: { name, title, released, from, total }, place }) => {
      const [heading, value, interval, since] = /** @type {[Element, Element, Element, Element]} */ ([
        ...tile.children,
      ]);
      const answer = answerOf(total, "change");
      tile.className = `trend-${place}`;
      fill(/** @type {Element} */ (heading.firstChild), el("bdi", {}, title));
      const remove = /** @type {HTMLAnchorElement} */ (heading.lastChild);
      aim(remove, () =>
        linkTo({
          with: comparedNames()
            .filter((other) => other !== name)
            .join("\n"),
        }),
      );
      Object.assign(remove, { hidden: place === 0, ariaLabel: `Remove ${title}` });
      value.className = !answer || isDoubtful(answer) ? "value muted" : "value";
      fill(value, answer ? formatNumber(answer.value) : "Not published");
      fill(interval, answer && `${answer.interval} `, answer && qualityOf(answer));
      const span = aligned
        ? `in the first ${formatExactLength(sharedMinutes)} since release on ${released}`
        : to < today
          ? `from ${from} to ${to}`
          : `${from === released ? "since release on" : "from"} ${from}`;
      const gap = total?.missing_minutes ? `, less ${formatExactLength(total.missing_minutes)} without counts` : "";
      fill(since, `${counted} ${span}${gap}`);
    },
  );
}

/** @param {Profile} profile */
function showParts({ breakdowns }) {
  fill(
    byId("profile-parts"),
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
        el("p", { className: "muted" }, refusal),
        el("ol", {}, ...rows.slice(0, MOST_PARTS).map(line)),
      );
    }),
  );
}

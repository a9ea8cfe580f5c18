import { choice } from "./address.js";
import { answerOf, isDoubtful, qualityOf } from "./answers.js";
import { ifAbsent, read, readRows, urlOf } from "./api.js";
import { detailOf, groupsAmong, withIds } from "./catalogue.js";
import { showChart } from "./chart.js";
import { compareDays, dayBefore, dayUpTo } from "./comparison.js";
import { byId, DIRECTION_CONTROLS, el, fill, say, showLinks } from "./dom.js";
import { estimateOf, figureOf, formatChange, formatNumber, isSaturated, standsClear } from "./figures.js";
import { isWhole, labelsOf, nameOfView, subjectOf } from "./keys.js";
import { pointsOf } from "./points.js";
import { countryOf } from "./places.js";
import { linkToProfile } from "./profile-address.js";
import { valuesIn } from "./spelling.js";
import { DAY, formatDay, formatLength, formatMinute, HOUR, midnightBefore } from "./time.js";

const kind = choice("chart", "charts", [
  { value: "", label: "Running total" },
  { value: "hourly", label: "Per hour" },
]);

/**
 * The chart's rows for the day of a release.
 * @param {Scene} scene
 * @param {number} last
 * @param {Key} key
 * @param {Record<string, string>} [options]
 */
export const seriesUrl = (scene, last, key, options) =>
  urlOf(
    "series",
    { day: formatDay(last), to: formatMinute(last), ...(isHourly(scene) && { per: "1h" }), ...options },
    key,
  );

/** @param {Scene} scene */
export const isHourly = (scene) => Boolean(kind.current(scene).value);

/**
 * @param {Scene} scene
 * @param {Key} key
 */
export async function loadDetail(scene, key) {
  const { minute, view, hasDayBefore } = scene;
  const hourly = isHourly(scene);
  if (!isWhole(key, view)) return { key, hourly, today: [], yesterday: [], records: [] };
  /** @param {number} last */
  const seriesUpTo = (last) => readRows(seriesUrl(scene, last, key));
  /** @type {(options: Record<string, string>) => Promise<Row | undefined>} */
  const lookUp = (options) => read(urlOf("counts", options, key)).catch(ifAbsent);
  const [today, yesterday, soFar, sameTime, lastHour] = await Promise.all([
    seriesUpTo(minute),
    hasDayBefore ? seriesUpTo(midnightBefore(minute) - 1).catch(ifAbsent) : undefined,
    lookUp(dayUpTo(minute)),
    hasDayBefore ? lookUp(dayUpTo(minute - DAY)) : undefined,
    lookUp({ minute: formatMinute(minute), since: "1h" }),
  ]);
  const records = await recordsOf(scene, key, today.at(-1));
  return { key, hourly, today, yesterday: yesterday ?? [], records, soFar, sameTime, lastHour };
}

/**
 * A row joins its track's artists or albums with semicolons, which a name may have too. Only the node can take them apart.
 * @param {Scene} scene
 * @param {Key} key
 * @param {Row | undefined} row
 * @returns {Promise<Row[]>}
 */
async function recordsOf(scene, key, row) {
  const names = groupsAmong(scene.columns).flatMap((group) => withIds(group, scene.columns));
  if (!names.some((column) => detailOf(scene, row, column).includes("; "))) return row ? [row] : [];
  return readRows(urlOf("counts"), { minute: row?.minute, keys: [Object.fromEntries(key)], group_by: names });
}

/** @typedef {Awaited<ReturnType<typeof loadDetail>>} Detail */

let toReveal = false;

/** A chosen key would seem to do nothing if its chart were off the screen. Its height is known once it is drawn. */
export function revealDetail() {
  byId("detail").scrollIntoView({ block: "nearest" });
  toReveal = true;
}

/**
 * @param {Scene} scene
 * @param {Detail | undefined} detail
 * @param {Row[]} largestRows
 */
export function showDetail(scene, detail, largestRows) {
  byId("detail").hidden = !detail;
  if (!detail) return;
  kind.show(scene);
  const newest = detail.today.at(-1);
  const [subject, ...others] = labelsOf(detail.key, detailOf(scene, newest, "title"));
  const worldwide = nameOfView(scene.view, scene.privacy) === "Worldwide";
  fill(byId("key-name"), subject, ...others, worldwide && el("span", {}, "Worldwide"));
  showProfileLinks(scene, detail, newest);
  say("exact-key", [...detail.key].map(([field, value]) => `${field} = ${quoted(value)}`).join(", "));
  say("caveat", caveatsFor(scene, detail, largestRows).filter(Boolean).join(" "));
  fill(byId("figures"), ...tiles(scene, detail));
  showChart(pointsOf(detail), detail.hourly);
  if (toReveal && scene.chosen) {
    const tall = byId("detail").offsetHeight > innerHeight;
    byId("detail").scrollIntoView({ block: tall ? "start" : "nearest" });
  }
  toReveal = false;
}

/**
 * The key's artists, album and label, and the track itself, each leading to its page.
 * @param {Scene} scene
 * @param {Detail} detail
 * @param {Row | undefined} row
 */
function showProfileLinks(scene, { key, records }, row) {
  const subject = subjectOf(scene.view);
  const released = detailOf(scene, row, "released");
  const groups = groupsAmong(scene.columns).flatMap((page) =>
    [...new Map(records.map((record) => [detailOf(scene, record, `${page}_id`) || record[page], record])).values()]
      .map((record) => ({ name: detailOf(scene, record, page), id: detailOf(scene, record, `${page}_id`) }))
      .filter(({ name }) => name)
      .map(({ name, id }) => ({ page, name, id, label: name, narrowed: [] })),
  );
  const own = {
    page: subject,
    name: String(key.get(subject)),
    id: "",
    narrowed: [...key].slice(1),
    label: `${released && `Released ${released} · `}Over several days →`,
  };
  showLinks(
    byId("key-details"),
    [...groups, own].map(({ page, name, id, label, narrowed }) => ({
      id: `${page} ${name} ${id}`,
      target: () => linkToProfile(page, { name, id }, narrowed),
      current: false,
      content: [el("bdi", { title: `The page of this ${page}` }, label)],
    })),
  );
}

/** @param {string} value */
const quoted = (value) =>
  JSON.stringify(value).replace(DIRECTION_CONTROLS, (control) => `\\u${control.charCodeAt(0).toString(16)}`);

/**
 * @param {Scene} scene
 * @param {Detail} detail
 * @param {Row[]} largestRows
 */
function caveatsFor({ view }, { key, today, yesterday, soFar, lastHour, hourly }, largestRows) {
  const open = view.key.filter((field) => !key.has(field)).join(" and ");
  if (open) return [`Not listed in any ${open}. Choose one, or look up an exact key.`];
  const newest = today.at(-1);
  const count = estimateOf(newest, "count") ?? figureOf(newest, "count");
  const restarted =
    yesterday.at(-1)?.listed &&
    "It was listed the day before, but counts started again at midnight UTC, and it is not listed yet today.";
  if (!count)
    return [restarted || "Not listed. This cluster publishes counts only for keys that are large enough to be listed."];
  const most = formatNumber(Math.max(count.high, count.high - count.value));
  return [
    !standsClear(count) &&
      `Cannot be told from zero. Noise alone could give this figure: it may be anything from 0 to about ${most}.`,
    !newest?.listed &&
      (restarted ||
        `This key is not listed. One that nobody played reads as noise too, which is now and then above zero: check its spelling.${otherSpellings(key, largestRows)}`),
    newest?.unconfirmed && "It is listed only because its name was public already. Perhaps nobody has played it.",
    isSaturated(newest, "count") &&
      standsClear(count) &&
      "This is the count after caps. It leaves out any events that they refused, since those could not be estimated.",
    newest?.incomplete && "Some of this day is incomplete: an unknown number of its events were lost on their way.",
    [soFar, lastHour, ...(hourly ? today : [])].some((row) => row?.delayed) &&
      "The feed was delayed: many events count in a later period than their own. A rise or fall there may be the feed's.",
  ];
}

/**
 * For a key that came by a link, or as it was typed.
 * @param {Key} key
 * @param {Row[]} largestRows
 */
const otherSpellings = (key, largestRows) =>
  [...key]
    .map(([field, value]) => {
      const known = valuesIn(largestRows, field);
      const country = !known.includes(value) && countryOf(field, value);
      const listed = country && known.find((each) => countryOf(field, each) === country);
      return listed ? ` Listed keys spell this ${field} ${listed}.` : "";
    })
    .join("");

/**
 * @param {Scene} scene
 * @param {Detail} detail
 */
function tiles({ view, minute }, { soFar, sameTime, lastHour }) {
  const total = answerOf(soFar, "count");
  if (!total) return [];
  const hour = answerOf(lastHour, "change");
  const missing = lastHour?.missing_minutes;
  const hourName = minute % DAY === DAY - 1 ? "23:00 through 23:59" : "Last hour";
  const comparison = compareDays(soFar, sameTime);
  const before = dayBefore(sameTime, "count", Boolean(estimateOf(soFar, "count")));
  /** @type {(name: string, answer: Answer, format: (value: number) => string) => Node} */
  const answerTile = (name, answer, format) =>
    tile(name, format(answer.value), isDoubtful(answer) ? "muted" : "", `${answer.interval} `, qualityOf(answer));
  return [
    answerTile(`${view.caps.per_key === 1 ? "Listeners" : "Events"} in the day`, total, formatNumber),
    hour && answerTile(missing ? `Last ${formatLength(HOUR - missing)} published` : hourName, hour, formatChange),
    before &&
      tile(
        "Against the day before",
        comparison?.text ?? "Not comparable",
        comparison?.trend ?? "flat",
        `${before.text} at this time${before.flaw}`,
      ),
  ];
}

/**
 * @param {string} name
 * @param {string} value
 * @param {string} tone
 * @param {import("./dom.js").Child[]} note
 */
const tile = (name, value, tone, ...note) =>
  el("div", {}, el("dt", {}, name), el("dd", { className: `value ${tone}` }, value), el("dd", {}, ...note));

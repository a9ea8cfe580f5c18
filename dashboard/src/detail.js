import { choice } from "./address.js";
import { ifAbsent, read, readRows, urlOf } from "./api.js";
import { detailOf, detailsOf } from "./catalogue.js";
import { showChart } from "./chart.js";
import { compareDays, dayBefore, sameTimeYesterday } from "./comparison.js";
import { byId, DIRECTION_CONTROLS, el, fill, say } from "./dom.js";
import { estimateOf, figureOf, formatChange, formatMargin, formatNumber, formatRange, standsClear } from "./figures.js";
import { isWhole, labelsOf, nameOfView } from "./keys.js";
import { countryOf } from "./places.js";
import { valuesIn } from "./spelling.js";
import { DAY, formatClock, formatDay, formatLength, formatMinute, HOUR, midnightBefore, parseMinute } from "./time.js";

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
  if (!isWhole(key, view)) return { key, hourly, today: [], yesterday: [] };
  /** @param {number} last */
  const seriesUpTo = (last) => readRows(seriesUrl(scene, last, key));
  /** @type {(options: Record<string, string>) => Promise<Row | undefined>} */
  const lookUp = (options) => read(urlOf("counts", options, key)).catch(ifAbsent);
  const [today, yesterday, sameTime, lastHour] = await Promise.all([
    seriesUpTo(minute),
    hasDayBefore ? seriesUpTo(midnightBefore(minute) - 1).catch(ifAbsent) : undefined,
    hasDayBefore ? lookUp(sameTimeYesterday(minute)) : undefined,
    lookUp({ minute: formatMinute(minute), since: "1h" }),
  ]);
  return { key, hourly, today, yesterday: yesterday ?? [], sameTime, lastHour };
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
  fill(byId("key-details"), ...detailsOf(scene, newest, ["artist", "album", "label", "released"]));
  say("exact-key", [...detail.key].map(([field, value]) => `${field} = ${quoted(value)}`).join(", "));
  const count = figureOf(newest, "count");
  say("caveat", caveatsFor(scene, detail, largestRows).filter(Boolean).join(" "));
  fill(byId("figures"), ...(count ? tiles(count, detail) : []));
  const estimated = detail.hourly && hasHourlyEstimates(detail.today);
  showChart(pointsOf(detail, estimated), { hourly: detail.hourly, estimated });
  if (toReveal && scene.chosen) {
    const tall = byId("detail").offsetHeight > innerHeight;
    byId("detail").scrollIntoView({ block: tall ? "start" : "nearest" });
  }
  toReveal = false;
}

/** @param {string} value */
const quoted = (value) =>
  JSON.stringify(value).replace(DIRECTION_CONTROLS, (control) => `\\u${control.charCodeAt(0).toString(16)}`);

/**
 * @param {Scene} scene
 * @param {Detail} detail
 * @param {Row[]} largestRows
 */
function caveatsFor({ view }, { key, today, yesterday, hourly }, largestRows) {
  const open = view.key.filter((field) => !key.has(field)).join(" and ");
  if (open) return [`Not listed in any ${open}. Choose one, or look up an exact key.`];
  const newest = today.at(-1);
  const count = figureOf(newest, "count");
  const restarted =
    yesterday.at(-1)?.listed &&
    "It was listed the day before, but counts started again at midnight UTC, and it is not listed yet today.";
  if (!count)
    return [restarted || "Not listed. This cluster publishes counts only for keys that are large enough to be listed."];
  const most = formatNumber(Math.max(count.high, count.high - count.value));
  const saturated = newest?.saturated || (hourly && today.some((row) => row.change_saturated));
  return [
    !standsClear(count) &&
      `Cannot be told from zero. Noise alone could give this count: after caps, it may be anything from 0 to about ${most}.`,
    !newest?.listed &&
      (restarted ||
        `This key is not listed. One that nobody played reads as noise too, which is now and then above zero: check its spelling.${otherSpellings(key, largestRows)}`),
    saturated &&
      "The events before caps cannot be told here: the caps may have refused most, or there are too few to measure how many. Saturated estimates are guesses, or are left out.",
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
 * @param {Figure} count
 * @param {Detail} detail
 */
function tiles(count, { today, sameTime, lastHour }) {
  const estimate = estimateOf(today.at(-1), "count");
  const comparison = compareDays(today.at(-1), sameTime);
  const before = dayBefore(today.at(-1), sameTime, "count");
  const tone = standsClear(count) ? "" : "muted";
  return [
    tile("Published count", formatNumber(count.value), `${formatMargin(count)}, after caps`, tone),
    estimate &&
      tile(
        "Estimate before caps",
        estimate.withheld ? "Unknown" : formatNumber(estimate.value),
        formatRange(estimate) + (estimate.withheld ? "" : `; ${formatNumber(100 * estimate.refusedShare)}% refused`),
        estimate.saturated ? "muted" : tone,
      ),
    lastHour && lastHourTile(lastHour),
    before &&
      tile(
        "Against the day before",
        comparison?.text ?? "Not comparable",
        `${before.text} at this time${before.flaw}`,
        comparison?.trend ?? "flat",
      ),
  ];
}

/** @param {Row} row */
function lastHourTile(row) {
  const estimate = estimateOf(row, "change");
  const figure = estimate ?? figureOf(row, "change");
  if (!figure) return undefined;
  const name = row.missing_minutes ? `Last ${formatLength(HOUR - row.missing_minutes)} published` : "Last hour";
  const clear = standsClear(figure) && !estimate?.saturated;
  const note = estimate
    ? `${estimate.withheld ? "after caps" : "estimated"}, ${formatRange(estimate)}`
    : formatMargin(figure) + (clear ? "" : ", may be zero");
  return tile(name, formatChange(figure.value), note, clear ? "" : "muted");
}

/**
 * @param {string} name
 * @param {string} value
 * @param {string} note
 * @param {string} tone
 */
const tile = (name, value, note, tone) =>
  el("div", {}, el("dt", {}, name), el("dd", { className: `value ${tone}` }, value), el("dd", {}, note));

/**
 * All bars show one quantity. The caps refuse more as the day goes on, so bars of counts would show a steady track fading. They are
 * drawn only if most hours that stand clear of zero have no estimate.
 * @param {Row[]} hours
 */
function hasHourlyEstimates(hours) {
  const clear = hours.filter((row) => Number(row.change_low) > 0);
  const judged = clear.length > 0 ? clear : hours;
  return 2 * judged.filter((row) => typeof row.change_estimate === "number").length >= Math.max(1, judged.length);
}

/**
 * A point for each minute of the day. An hour's row fills all of its minutes.
 * @param {Detail} detail
 * @param {boolean} estimated whether the bars are of estimates
 */
function pointsOf({ hourly, today, yesterday }, estimated) {
  const length = hourly ? HOUR : 1;
  /** @type {Point[]} */
  const points = Array.from({ length: DAY }, (_, minute) => {
    const start = minute - (minute % length);
    return { label: `${hourly ? formatClock(start) : "00:00"} through ${formatClock(start + length - 1)}` };
  });
  /** @type {(rows: Row[], valuesOf: (row: Row) => Partial<Point>) => void} */
  const spread = (rows, valuesOf) =>
    rows.forEach((row) => {
      const last = parseMinute(row.minute) % DAY;
      const start = last - (last % length);
      const values = valuesOf(row);
      points.slice(start, start + length).forEach((point) => Object.assign(point, values));
    });
  const column = hourly ? "change" : "count";
  /** @param {Row} row */
  const drawn = (row) => {
    const figure = estimated ? estimateOf(row, column) : figureOf(row, column);
    return figure && "withheld" in figure && figure.withheld ? undefined : figure;
  };
  spread(today, (row) => ({
    today: drawn(row),
    count: figureOf(row, column),
    estimate: estimateOf(row, column),
    unfinished: Boolean(row.missing_minutes),
  }));
  // Every running total lacks the minutes before its day's first release.
  const beganLate = !hourly && yesterday[0] && { missing_minutes: parseMinute(yesterday[0].minute) % DAY };
  spread(yesterday, (row) => {
    const before = dayBefore(hourly && !estimated ? undefined : today.at(-1), { ...row, ...beganLate }, column);
    return {
      yesterday: hourly && !drawn(row) ? undefined : before?.comparable,
      yesterdayText: before && before.text + before.flaw,
    };
  });
  return points;
}

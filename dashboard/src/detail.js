import { choice } from "./address.js";
import { ifAbsent, read, readRows, urlOf } from "./api.js";
import { showChart } from "./chart.js";
import { byId, el, fill, say } from "./dom.js";
import { compare, figureOf, formatChange, formatMargin, formatNumber, standsClear } from "./figures.js";
import { labelsOf, nameOfView } from "./keys.js";
import { DAY, formatClock, formatDay, formatEnd, formatMinute, HOUR, midnightBefore, parseMinute } from "./time.js";

const kind = choice("chart", "charts", [
  { value: "", label: "Running total" },
  { value: "hourly", label: "Per hour" },
]);

/**
 * @param {Scene} scene
 * @param {Key} key
 */
export async function loadDetail({ minute }, key) {
  const hourly = Boolean(kind.current().value);
  /** @param {number} last */
  const seriesUpTo = (last) =>
    readRows(urlOf("series", { day: formatDay(last), to: formatMinute(last), ...(hourly && { per: "1h" }) }, key));
  /** @type {(options: Record<string, string>) => Promise<Row | undefined>} */
  const lookUp = (options) => read(urlOf("counts", options, key)).catch(ifAbsent);
  const [today, yesterday, sameTime, lastHour] = await Promise.all([
    seriesUpTo(minute),
    seriesUpTo(midnightBefore(minute) - 1).catch(ifAbsent),
    lookUp({ minute: formatMinute(minute - DAY) }),
    lookUp({ minute: formatMinute(minute), since: "1h" }),
  ]);
  return { key, hourly, today, yesterday: yesterday ?? [], sameTime, lastHour };
}

/** @typedef {Awaited<ReturnType<typeof loadDetail>>} Detail */

/**
 * @param {Scene} scene
 * @param {Detail | undefined} detail
 */
export function showDetail(scene, detail) {
  byId("detail").hidden = !detail;
  if (!detail) return;
  kind.show();
  const [subject, ...others] = labelsOf(detail.key);
  const worldwide = nameOfView(scene.view, scene.privacy) === "Worldwide";
  fill(byId("key-name"), subject, ...others, worldwide && el("span", {}, "Worldwide"));
  const count = figureOf(detail.today.at(-1), "count");
  say("caveat", caveatFor(count));
  fill(byId("figures"), ...(count ? tiles(count, detail) : []));
  showChart(pointsOf(detail), detail.hourly);
}

/** @param {Figure | undefined} count */
function caveatFor(count) {
  if (!count) return "Not listed. This cluster publishes counts only for keys that are large enough to be listed.";
  if (standsClear(count)) return "";
  return `Cannot be told from zero. Noise alone could give this count: the true one may be anything from 0 to about ${formatNumber(Math.max(count.high, count.high - count.value))}.`;
}

/**
 * @param {Figure} count
 * @param {Detail} detail
 */
function tiles(count, { today, sameTime, lastHour }) {
  const estimate = today.at(-1)?.estimate;
  const change = figureOf(lastHour, "change");
  const before = figureOf(sameTime, "count");
  const comparison = before && compare(count, before);
  const tone = standsClear(count) ? "" : "muted";
  return [
    tile("Published count", formatNumber(count.value), `${formatMargin(count)}, after caps`, tone),
    typeof estimate === "number" && tile("Estimate before caps", formatNumber(estimate), "adds capped events", tone),
    change &&
      (standsClear(change)
        ? tile("Last hour", formatChange(change.value), formatMargin(change), "")
        : tile("Last hour", formatChange(change.value), `${formatMargin(change)}, may be zero`, "muted")),
    comparison &&
      tile(
        "Against the day before",
        comparison.text,
        `${formatNumber(before.value)} ${formatMargin(before)} at this time`,
        comparison.trend,
      ),
  ];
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
 * A point for each minute of the day. An hour's row fills all of its minutes.
 * @param {Detail} detail
 */
function pointsOf({ hourly, today, yesterday }) {
  const length = hourly ? HOUR : 1;
  /** @type {Point[]} */
  const points = Array.from({ length: DAY }, (_, minute) => {
    const start = minute - (minute % length);
    return { label: `${hourly ? formatClock(start) : "00:00"} to ${formatEnd(start + length - 1)}` };
  });
  /** @type {(rows: Row[], valuesOf: (row: Row, unfinished: boolean) => Partial<Point>) => void} */
  const spread = (rows, valuesOf) =>
    rows.forEach((row) => {
      const last = parseMinute(row.minute) % DAY;
      const start = last - (last % length);
      const values = valuesOf(row, last < start + length - 1);
      points.slice(start, start + length).forEach((point) => Object.assign(point, values));
    });
  const column = hourly ? "change" : "count";
  spread(today, (row, unfinished) => ({
    today: figureOf(row, column),
    estimate: hourly ? undefined : (row.estimate ?? undefined),
    unfinished,
  }));
  spread(yesterday, (row) => ({ yesterday: figureOf(row, column) }));
  return points;
}

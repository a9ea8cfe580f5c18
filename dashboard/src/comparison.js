// Sets a day against the one before it.
import {
  estimateOf,
  figureOf,
  formatMargin,
  formatNumber,
  formatRange,
  LEAST_SHARE,
  standsClear,
  Z_95,
} from "./figures.js";
import { DAY, formatLength, formatMinute } from "./time.js";

/** A percentage of a smaller count would be mostly noise. */
const FIRM_BASE_STDDEVS = 5;

/**
 * The options of a look-up of the same minute a day earlier. Its rows tell how much of that day has no release.
 * @param {number} minute
 */
export const sameTimeYesterday = (minute) => ({ minute: formatMinute(minute - DAY), since: `${(minute % DAY) + 1}m` });

/**
 * The figure of the day before that is set against today's, and how it reads.
 * @param {Row | undefined} today
 * @param {Row | undefined} before
 * @param {"count" | "change"} column
 * @returns {{comparable: Figure | undefined, text: string, flaw: string} | undefined}
 */
export function dayBefore(today, before, column) {
  const estimate = estimateOf(today, "count") && estimateOf(before, column);
  const figure = estimate ?? figureOf(before, column);
  if (!figure) return undefined;
  const missing = before?.missing_minutes;
  const amount = formatNumber(figure.value);
  return {
    comparable: missing || estimate?.saturated ? undefined : figure,
    text: !estimate
      ? `${amount} ${formatMargin(figure)}`
      : estimate.saturated
        ? formatRange(estimate)
        : `est. ${amount}`,
    flaw: missing ? `, without ${formatLength(missing)} that have no release` : "",
  };
}

/**
 * Two days' running totals. The caps may refuse more on one of them, so estimates are compared where both have them.
 * There is no comparison with a saturated estimate, or with a day that began late.
 * @param {Row | undefined} today
 * @param {Row | undefined} before
 */
export function compareDays(today, before) {
  if (before?.missing_minutes) return undefined;
  const [now, then] = [today, before].map((row) => estimateOf(row, "count"));
  if (now && then) {
    // A key's bias grows with the refused share, so it cancels between days that refuse alike.
    const more = now.refusedShare > then.refusedShare ? now : then;
    const unshared = Math.abs(now.refusedShare - then.refusedShare) / Math.max(LEAST_SHARE, more.refusedShare);
    // The upper end also allows for a share that a small audience cannot measure, which would scale both days.
    const bias = unshared * (more.value - more.low);
    return now.saturated || then.saturated ? undefined : compare(now, then, bias);
  }
  const [counted, countedBefore] = [today, before].map((row) => figureOf(row, "count"));
  return counted && countedBefore && compare(counted, countedBefore, 0);
}

/**
 * Claims no more than the noise allows. A difference must stand clear of both days' noise, which is independent.
 * @param {Figure} today
 * @param {Figure} before
 * @param {number} bias how far apart they may be besides
 * @returns {{text: string, trend: "up" | "down" | "flat"}}
 */
function compare(today, before, bias) {
  const difference = Math.max(0, today.value) - Math.max(0, before.value);
  if (Math.abs(difference) <= Math.hypot(Z_95 * today.stddev, Z_95 * before.stddev, bias)) {
    return { text: "No clear change", trend: "flat" };
  }
  if (!standsClear(before)) return { text: "New", trend: "up" };
  const percent =
    before.value > FIRM_BASE_STDDEVS * before.stddev && `${formatNumber((100 * Math.abs(difference)) / before.value)}%`;
  return difference > 0
    ? { text: `▲ ${percent || "Up"}`, trend: "up" }
    : { text: `▼ ${percent || "Down"}`, trend: "down" };
}

// Sets a day against the one before it.
import {
  estimateOf,
  figureOf,
  formatNumber,
  isSaturated,
  isUnmeasured,
  LEAST_SHARE,
  standsClear,
  Z_95,
} from "./figures.js";
import { DAY, formatLength, formatMinute } from "./time.js";

/** A percentage of a smaller count would be mostly noise. */
const FIRM_BASE_STDDEVS = 5;

/**
 * The options of a look-up from midnight to this minute. Its rows tell how much of that time has no release, or was delayed.
 * @param {number} minute
 */
export const dayUpTo = (minute) => ({ minute: formatMinute(minute), since: `${(minute % DAY) + 1}m` });

/**
 * The figure of the day before that is set against today's, and how it reads.
 * @param {Row | undefined} before
 * @param {"count" | "change"} column
 * @param {boolean} estimated whether today's is an estimate
 * @returns {{comparable: Figure | undefined, text: string, flaw: string} | undefined}
 */
export function dayBefore(before, column, estimated) {
  const count = figureOf(before, column);
  if (!count) return undefined;
  const figure = estimated ? estimateOf(before, column) : count;
  const missing = before?.missing_minutes;
  const flaw = missing
    ? `, without ${formatLength(missing)} that have no release`
    : before?.delayed
      ? ", when its feed was delayed"
      : before?.change_incomplete
        ? ", when events were lost"
        : "";
  const afterCaps = !figure || (!estimated && (estimateOf(before, column) || isSaturated(before, column)));
  return {
    comparable: flaw ? undefined : figure,
    text: formatNumber((figure ?? count).value) + (afterCaps ? " after caps" : ""),
    flaw,
  };
}

/**
 * Two days' running totals. The caps may refuse more on one of them, so estimates are compared where both have them.
 * There is no comparison of events that lack an estimate or some keys, with a day that began late, or while either feed was behind or lost events.
 * @param {Row | undefined} today
 * @param {Row | undefined} before
 */
export function compareDays(today, before) {
  if (
    before?.missing_minutes ||
    [today, before].some(
      (row) =>
        row?.delayed || row?.incomplete || row?.listed_only || isSaturated(row, "count") || isUnmeasured(row, "count"),
    )
  )
    return undefined;
  const [now, then] = [today, before].map((row) => estimateOf(row, "count"));
  if (now && then) {
    // A key's bias grows with the refused share, so it cancels between days that refuse alike.
    const more = now.refusedShare > then.refusedShare ? now : then;
    const unshared = Math.abs(now.refusedShare - then.refusedShare) / Math.max(LEAST_SHARE, more.refusedShare);
    // The upper end also allows for a share that a small audience cannot measure, which would scale both days.
    const bias = unshared * (more.value - more.low);
    return compare(now, then, bias);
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

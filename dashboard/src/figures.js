export const Z_95 = 1.96;
/** A percentage of a smaller count would be mostly noise. */
const FIRM_BASE_STDDEVS = 5;
/** Shares come in whole percent. */
const LEAST_SHARE = 0.005;

/** @param {number} value */
export const formatNumber = (value) => Math.round(value).toLocaleString("en").replace("-", "−");

/** @param {number} value */
export const formatChange = (value) => (value > 0 ? "+" : "") + formatNumber(value);

/** @param {Figure} figure */
export const formatMargin = (figure) => `± ${formatNumber(figure.high - figure.value)}`;

/** @param {Figure} figure */
export const standsClear = (figure) => figure.low > 0;

/**
 * @param {Row | undefined} row
 * @param {"count" | "change"} column
 * @returns {Figure | undefined} none if the key is unlisted and look-ups are for listed keys only
 */
export function figureOf(row, column) {
  const prefix = column === "change" ? "change_" : "";
  const [value, stddev, low, high] = [column, `${prefix}stddev`, `${prefix}low`, `${prefix}high`].map(
    (name) => row?.[name],
  );
  return typeof value === "number" ? /** @type {Figure} */ ({ value, stddev, low, high }) : undefined;
}

/**
 * @param {Row | undefined} row
 * @param {"count" | "change"} column
 * @returns {Estimate | undefined} none on a day without estimates
 */
export function estimateOf(row, column) {
  const counted = figureOf(row, column);
  const [value, low, high, refused, saturated] = [
    "estimate",
    "estimate_low",
    "estimate_high",
    "refused_percent",
    "saturated",
  ].map((name) => row?.[column === "change" ? `change_${name}` : name]);
  if (!counted || typeof value !== "number") return undefined;
  const refusedShare = Number(refused) / 100;
  const stddev = counted.stddev / Math.max(LEAST_SHARE, 1 - refusedShare);
  return /** @type {Estimate} */ ({ value, stddev, low, high: high ?? Infinity, refusedShare, saturated });
}

/** @param {Estimate} estimate */
export const formatRange = ({ low, high, saturated }) =>
  saturated ? `saturated: ${formatNumber(Math.max(0, low))} or more` : `${formatNumber(low)} to ${formatNumber(high)}`;

/**
 * Two days' running totals. The caps may refuse more on one of them, so estimates are compared where both have them.
 * @param {Row | undefined} today
 * @param {Row | undefined} before
 */
export function compareDays(today, before) {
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

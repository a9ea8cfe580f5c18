export const Z_95 = 1.96;
/** Shares come in whole percent. */
export const LEAST_SHARE = 0.005;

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
  if (!counted || typeof saturated !== "boolean") return undefined;
  if (typeof value !== "number") return { ...counted, high: Infinity, refusedShare: NaN, saturated, withheld: true };
  const refusedShare = Number(refused) / 100;
  const stddev = counted.stddev / Math.max(LEAST_SHARE, 1 - refusedShare);
  return /** @type {Estimate} */ ({
    value,
    stddev,
    low,
    high: high ?? Infinity,
    refusedShare,
    saturated,
    withheld: false,
  });
}

/** @param {Estimate} estimate */
export const formatRange = ({ low, high, saturated }) =>
  saturated ? `saturated: ${formatNumber(Math.max(0, low))} or more` : `${formatNumber(low)} to ${formatNumber(high)}`;

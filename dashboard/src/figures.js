export const Z_95 = 1.96;
/** Shares come in whole percent. */
export const LEAST_SHARE = 0.005;
/** In a row of listeners, in place of its estimates of events. */
export const NO_ESTIMATES = { estimate: null, saturated: false, change_estimate: null, change_saturated: false };

/** @param {number} value */
export const formatNumber = (value) => Math.round(value).toLocaleString("en").replace("-", "−");

/** @param {number} value */
export const formatChange = (value) => (value > 0 ? "+" : "") + formatNumber(value);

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

/** @type {(row: Row | undefined, column: "count" | "change", name: string) => unknown} */
const beside = (row, column, name) => row?.[column === "change" ? `change_${name}` : name];

/**
 * Whether the caps may have refused so much that the events before them cannot be told.
 * @type {(row: Row | undefined, column: "count" | "change") => boolean}
 */
export const isSaturated = (row, column) => beside(row, column, "saturated") === true;

/**
 * Whether nothing measured what the caps refused, as for an hourly rollup.
 * @type {(row: Row | undefined, column: "count" | "change") => boolean}
 */
export const isUnmeasured = (row, column) => beside(row, column, "saturated") === null;

/**
 * @param {Row | undefined} row
 * @param {"count" | "change"} column
 * @returns {Estimate | undefined} none on a day without estimates, or if it is saturated
 */
export function estimateOf(row, column) {
  const counted = figureOf(row, column);
  const [value, low, high, refused] = ["estimate", "estimate_low", "estimate_high", "refused_percent"].map((name) =>
    beside(row, column, name),
  );
  if (!counted || typeof value !== "number" || isSaturated(row, column)) return undefined;
  const refusedShare = Number(refused) / 100;
  const stddev = counted.stddev / Math.max(LEAST_SHARE, 1 - refusedShare);
  return /** @type {Estimate} */ ({ value, stddev, low, high, refusedShare });
}

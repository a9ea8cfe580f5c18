export const Z_95 = 1.96;
/** A percentage of a smaller count would be mostly noise. */
const FIRM_BASE_STDDEVS = 5;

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
 * Claims no more than the noise allows. A difference must stand clear of both days' noise, which is independent.
 * @param {Figure} today
 * @param {Figure} before
 * @returns {{text: string, trend: "up" | "down" | "flat"}}
 */
export function compare(today, before) {
  const difference = Math.max(0, today.value) - Math.max(0, before.value);
  if (Math.abs(difference) <= Z_95 * Math.hypot(today.stddev, before.stddev)) {
    return { text: "No clear change", trend: "flat" };
  }
  if (!standsClear(before)) return { text: "New", trend: "up" };
  const percent =
    before.value > FIRM_BASE_STDDEVS * before.stddev && `${formatNumber((100 * Math.abs(difference)) / before.value)}%`;
  return difference > 0
    ? { text: `▲ ${percent || "Up"}`, trend: "up" }
    : { text: `▼ ${percent || "Down"}`, trend: "down" };
}

export const Z_95 = 1.96;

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
 * Claims no more than the noise allows: a percentage needs a base that stands clear of zero, and a difference that
 * stands clear of both days' noise, which is independent.
 * @param {Figure} today
 * @param {Figure} before
 * @returns {{text: string, trend: "up" | "down" | "flat"}}
 */
export function compare(today, before) {
  const difference = today.value - before.value;
  if (Math.abs(difference) <= Z_95 * Math.hypot(today.stddev, before.stddev)) {
    return { text: "No clear change", trend: "flat" };
  }
  if (!standsClear(before)) {
    return standsClear(today) ? { text: "New", trend: "up" } : { text: "No clear change", trend: "flat" };
  }
  const percent = `${formatNumber(100 * Math.min(Math.abs(difference) / before.value, difference > 0 ? Infinity : 1))}%`;
  return difference > 0 ? { text: `▲ ${percent}`, trend: "up" } : { text: `▼ ${percent}`, trend: "down" };
}

// Times are minutes since the epoch, and are shown in UTC because counts start again at UTC's midnight.
export const HOUR = 60;
export const DAY = 1440;
const MILLIS = 60_000;

/** @param {string} time */
export const parseMinute = (time) => Math.floor(Date.parse(time) / MILLIS);

/** @param {number} minute */
export const formatMinute = (minute) => new Date(minute * MILLIS).toISOString().replace(".000", "");

/** @param {number} minute */
export const formatDay = (minute) => formatMinute(minute).slice(0, 10);

/** @param {number} minute */
export const formatClock = (minute) => formatMinute(minute).slice(11, 16);

/** @param {number} minute */
export const midnightBefore = (minute) => minute - (minute % DAY);

/** @param {number} minutes */
export function formatLength(minutes) {
  const [amount, unit] =
    minutes < 2 * HOUR ? [minutes, "minute"] : minutes < 2 * DAY ? [minutes / HOUR, "hour"] : [minutes / DAY, "day"];
  return Math.floor(amount).toLocaleString("en", { style: "unit", unit, unitDisplay: "long" });
}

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

/** @type {(minute: number, timeZone: string) => string} */
export const localDay = (minute, timeZone) => new Date(minute * MILLIS).toLocaleDateString("sv", { timeZone });

/** @param {string} text */
export const isDay = (text) => parseMinute(text) >= 0 && formatDay(parseMinute(text)) === text;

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

/**
 * Unlike {@link formatLength}, it rounds nothing away.
 * @param {number} minutes
 */
export function formatExactLength(minutes) {
  const day = minutes < 2 * DAY ? 0 : Math.floor(minutes / DAY);
  return Object.entries({ day, hour: Math.floor((minutes - day * DAY) / HOUR), minute: minutes % HOUR })
    .filter(([, amount]) => amount > 0)
    .map(([unit, amount]) => amount.toLocaleString("en", { style: "unit", unit, unitDisplay: "long" }))
    .join(" ");
}

/**
 * The first minute of a date in a zone.
 * @param {string} day
 * @param {string} timeZone
 */
export function startOfDay(day, timeZone) {
  const dates = new Intl.DateTimeFormat("sv", { timeZone });
  let minute = parseMinute(day) - DAY;
  // Every zone's offset is a whole number of quarter hours.
  while (dates.format(minute * MILLIS) < day) minute += HOUR / 4;
  return minute;
}

/**
 * The offset from UTC at which a day begins with this minute.
 * @param {number} minute
 */
export const zoneWithMidnightAt = (minute) =>
  minute % DAY <= DAY / 2 ? `-${formatClock(minute)}` : `+${formatClock(DAY - (minute % DAY))}`;

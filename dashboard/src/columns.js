// Lays a day's points out as the chart's columns. uPlot joins a line across undefined, and breaks it at null.
import { isDelayed, isIncomplete } from "./answers.js";
import { standsClear, Z_95 } from "./figures.js";
import { HOUR } from "./time.js";

/** With more minutes than this, a line through every one would be a blur that hides its band. */
const MOST_VERTICES = 200;
const STRIDES = [1, 2, 5, 10];
export const BAR_REACH_MINUTES = 24;

/** @param {number} minute */
export const isMidHour = (minute) => minute % HOUR === HOUR / 2;

/**
 * Around an empty hour, a whisker would look like a spike, and an incomplete hour has no upper end.
 * @param {Point} point
 */
export const whiskerOf = ({ today, answer }) =>
  today && standsClear(today) && !isIncomplete(answer) ? today : undefined;

/** @typedef {(point: Point) => number | undefined} Pick */

/**
 * @param {Point[]} points one for each minute of the day
 * @param {boolean} hourly
 * @returns {[number[], ...(number | null | undefined)[][]]} minutes; the grey and the tinted area; the day before; the
 *   interval's two ends; delayed hours; incomplete times; today's line
 */
export function columnsOf(points, hourly) {
  const newest = points.findLastIndex((point) => point.today);
  const filled = points.filter((point) => point.today ?? point.yesterday).length;
  const stride = STRIDES.find((minutes) => filled / minutes <= MOST_VERTICES) ?? 1;
  /** @type {(pick: Pick, drawn: (minute: number) => boolean) => (number | null | undefined)[]} */
  const through = (pick, drawn) => points.map((point, minute) => (drawn(minute) ? (pick(point) ?? null) : undefined));
  /** @param {Pick} pick */
  const curve = (pick) => through(pick, (minute) => (minute + 1) % stride === 0 || minute === newest);
  /** @param {number} minute */
  const inBar = (minute) => Math.abs((minute % HOUR) - HOUR / 2) <= BAR_REACH_MINUTES;
  /** @param {"grey" | "tinted" | "delayed" | "incomplete"} wanted */
  const bars = (wanted) =>
    points.map(({ today, answer, unfinished }, minute) => {
      if (!today || unfinished || !inBar(minute)) return null;
      const mark = isIncomplete(answer) ? "incomplete" : isDelayed(answer) && "delayed";
      const kind = mark || (standsClear(today) ? "tinted" : "grey");
      return kind === wanted ? Math.max(0, today.value) : null;
    });
  /** @param {Pick} pick */
  const middles = (pick) => through(pick, isMidHour);
  return hourly
    ? [
        [...points.keys()],
        bars("grey"),
        bars("tinted"),
        points.map(({ yesterday }, minute) => (yesterday && inBar(minute) ? Math.max(0, yesterday.value) : null)),
        middles((point) => whiskerOf(point)?.high),
        middles((point) => whiskerOf(point)?.low),
        bars("delayed"),
        bars("incomplete"),
        points.map(() => null),
      ]
    : [
        [...points.keys()],
        curve(({ today }) => today && Z_95 * today.stddev),
        curve(({ today, answer }) => (isIncomplete(answer) ? undefined : today?.value)),
        curve(({ yesterday }) => yesterday?.value),
        curve(({ today, answer }) => (isIncomplete(answer) ? undefined : today?.high)),
        curve(({ today }) => today?.low),
        points.map(() => null),
        curve(({ today, answer }) => (isIncomplete(answer) ? today?.value : undefined)),
        curve(({ today }) => today?.value),
      ];
}

// Turns two days' rows into the chart's points. All that is drawn is one quantity: estimates, or counts after caps.
import { answerAsDrawn } from "./answers.js";
import { dayBefore } from "./comparison.js";
import { estimateOf, figureOf, standsClear } from "./figures.js";
import { DAY, formatClock, HOUR, parseMinute } from "./time.js";

/**
 * The caps refuse more as the day goes on, so counts would show a steady track fading. They are drawn only if most rows that stand
 * clear of zero have no estimate.
 * @param {Row[]} rows
 * @param {"count" | "change"} column
 * @param {number} share of the rows that must have an estimate
 */
export function areMostlyEstimated(rows, column, share = 0.5) {
  const clear = rows.filter((row) => {
    const count = figureOf(row, column);
    return count && standsClear(count);
  });
  const judged = clear.length > 0 ? clear : rows;
  return judged.filter((row) => estimateOf(row, column)).length >= share * Math.max(1, judged.length);
}

/**
 * A point for each minute of the day. An hour's row fills all of its minutes.
 * @param {{hourly: boolean, today: Row[], yesterday: Row[]}} detail
 */
export function pointsOf({ hourly, today, yesterday }) {
  const column = hourly ? "change" : "count";
  const estimated = areMostlyEstimated(today, column);
  const length = hourly ? HOUR : 1;
  /** @type {Point[]} */
  const points = Array.from({ length: DAY }, (_, minute) => {
    const start = minute - (minute % length);
    return { label: `${hourly ? formatClock(start) : "00:00"} through ${formatClock(start + length - 1)}` };
  });
  /** @type {(rows: Row[], valuesOf: (row: Row) => Partial<Point>) => void} */
  const spread = (rows, valuesOf) =>
    rows.forEach((row) => {
      const last = parseMinute(row.minute) % DAY;
      const start = last - (last % length);
      const values = valuesOf(row);
      points.slice(start, start + length).forEach((point) => Object.assign(point, values));
    });
  spread(today, (row) => ({
    today: (estimated ? estimateOf : figureOf)(row, column),
    answer: answerAsDrawn(row, column, estimated),
    unfinished: Boolean(row.missing_minutes),
  }));
  // Every running total lacks the minutes before its day's first release.
  const beganLate = !hourly && yesterday[0] && { missing_minutes: parseMinute(yesterday[0].minute) % DAY };
  spread(yesterday, (row) => {
    const before = dayBefore({ ...row, ...beganLate }, column, estimated);
    return { yesterday: before?.comparable, yesterdayText: before && before.text + before.flaw };
  });
  return points;
}

// The chart of a profile: a line and its 95% interval for each subject, by the hour or the day.
import { answerAsDrawn, qualityOf } from "./answers.js";
import { countsListeners } from "./api.js";
import { byId, el, fill, say } from "./dom.js";
import { estimateOf, figureOf, formatNumber } from "./figures.js";
import { areMostlyEstimated } from "./points.js";
import { DAY, formatMinute, HOUR, parseMinute } from "./time.js";
import uPlot from "./uPlot.esm.js";

/** @typedef {import("./profile-figures.js").Figures} Figures */

/** A line with more gaps than this leaves could not be followed, so counts are drawn instead. */
const LEAST_ESTIMATED_SHARE = 0.8;
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @type {uPlot | undefined} */
let plot;
/** @type {ResizeObserver | undefined} */
let resizing;

/**
 * Each subject's rows by their period, which counts from its first day, and each period's name.
 * @param {Figures} figures
 */
function periodsOf({ subjects, hourly, aligned }) {
  /** @type {Map<number, string>} */
  const names = new Map();
  const period = hourly ? HOUR : DAY;
  const rows = subjects.map(
    ({ from, releasedAt, periods }) =>
      new Map(
        periods.map((row) => {
          const last = parseMinute(row.minute);
          const start = String(row.period_start ?? formatMinute(last - (last % period)));
          // Hours are counted as they pass, so that one which the clocks repeat keeps a place of its own.
          const midnight = `${from}T00:00:00${String(periods[0]?.period_start ?? "").slice(19) || "Z"}`;
          const origin = (aligned && releasedAt) || (hourly && parseMinute(midnight));
          const place = origin
            ? Math.ceil((parseMinute(start) - origin) / period)
            : (parseMinute(start.slice(0, 10)) - parseMinute(from)) / DAY;
          const byClock = start.slice(5, hourly ? 16 : 10).replace("T", " ");
          names.set(place, aligned ? `${hourly ? "Hour" : "Day"} ${place + 1}` : byClock);
          return [place, row];
        }),
      ),
  );
  const first = Math.min(...names.keys());
  const length = Math.max(0, Math.max(...names.keys()) - first + 1);
  return { names, rows, places: [...Array(length).keys()].map((step) => first + step) };
}

/**
 * The rows that the chart has, and whether it draws their estimates or their counts.
 * @param {Figures} figures
 */
export function drawnSeries(figures) {
  // One subject's events must not be drawn beside another's listeners.
  const listeners = figures.subjects.some(({ periods }) => periods.some(countsListeners));
  const subjects = figures.subjects.map((one) => ({
    ...one,
    periods: one.periods.filter((row) => countsListeners(row) === listeners),
  }));
  const rows = subjects.flatMap(({ periods }) => periods);
  return { subjects, listeners, estimated: areMostlyEstimated(rows, "change", LEAST_ESTIMATED_SHARE) };
}

/** @param {Figures} figures */
export function showTrends(figures) {
  const { hourly, aligned, source } = figures;
  const { subjects, listeners, estimated } = drawnSeries(figures);
  const { names, rows, places } = periodsOf({ ...figures, subjects });
  say(
    "trends-legend",
    `${estimated ? "Estimated events" : listeners ? "Listeners, each once a day," : "Count after caps"} per ${hourly ? "hour" : "day"}, with 95% intervals. A ring marks a period that is unfinished, delayed or incomplete.${estimated ? " A gap is a period without an estimate: point at it for its count." : ""}${aligned ? " Each starts at its own release, so the dates set only how many days are shown." : ""}`,
  );
  const frame = byId("trends");
  const size = () => ({ width: frame.clientWidth, height: frame.clientHeight });
  /** @param {Element | undefined} element */
  const ink = (element) => () => getComputedStyle(element ?? frame).color;
  const axis = {
    stroke: ink(byId("trends-legend")),
    font: `11px ${getComputedStyle(frame).fontFamily}`,
    ticks: { show: false },
  };
  const inks = [...byId("profile-totals").children].map(ink);
  /** @param {Row | undefined} row */
  const isWhole = (row) => !row?.missing_minutes && !row?.delayed && !row?.change_incomplete;
  /** @type {(own: Map<number, Row>, end: "value" | "low" | "high", whole: boolean) => (number | null)[]} */
  const column = (own, end, whole) =>
    places.map((place) => {
      const row = own.get(place);
      return isWhole(row) === whole ? ((estimated ? estimateOf : figureOf)(row, "change")?.[end] ?? null) : null;
    });
  const unseen = { stroke: "transparent", points: { show: false } };
  const cursor = plot?.cursor.left;
  plot?.destroy();
  const created = new uPlot(
    {
      ...size(),
      padding: [10, 24, 0, 0],
      legend: { show: false },
      cursor: { y: false, drag: { x: false }, points: { show: false }, bind: { dblclick: () => null } },
      scales: {
        x: { time: false, range: (_, low, high) => [low - 0.5, high + 0.5] },
        y: { range: (_, low, high) => [Math.min(0, low), Math.max(10, high * 1.04)] },
      },
      axes: [
        {
          ...axis,
          size: 40,
          space: 52,
          grid: { show: false },
          incrs: [1, 2, 3, 6, 12, 24, 48, 96],
          values: (_, ticks) => ticks.map((place) => names.get(place)?.replace(/ (?=\d\d:)/, "\n") ?? ""),
        },
        {
          ...axis,
          size: 44,
          space: 34,
          grid: { stroke: ink(frame), width: 1 },
          values: (_, counts) => counts.map(compact.format),
        },
      ],
      series: [
        {},
        ...inks.flatMap((stroke) => [
          unseen,
          unseen,
          { stroke, width: 1.75, points: { show: true, size: 4, fill: stroke } },
          { stroke, width: 0, points: { show: true, size: 8, width: 1.5, fill: "transparent" } },
        ]),
      ],
      bands: inks.map((stroke, place) => ({
        series: [4 * place + 1, 4 * place + 2],
        fill: () => `color-mix(in srgb, ${stroke()} 18%, transparent)`,
      })),
      hooks: { setCursor: [readOut] },
    },
    [
      places,
      ...rows.flatMap((own) => [
        column(own, "high", true),
        column(own, "low", true),
        column(own, "value", true),
        column(own, "value", false),
      ]),
    ],
    frame,
  );
  plot = created;
  if (cursor !== undefined) created.setCursor({ left: cursor, top: 0 });
  resizing?.disconnect();
  resizing = new ResizeObserver(() => frame.clientWidth > 0 && created.setSize(size()));
  resizing.observe(frame);
  frame.onkeydown = (event) => {
    const step = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
    if (!step) return;
    const next = Math.max(0, Math.min(places.length - 1, (created.cursor.idx ?? places.length) + step));
    created.setCursor({ left: created.valToPos(Number(places[next]), "x"), top: 0 });
  };

  /** @param {uPlot} chart */
  function readOut(chart) {
    const place = places[chart.cursor.idx ?? -1];
    if (place === undefined) return fill(byId("trends-readout"));
    const lines = subjects.map(({ title }, subject) => {
      const row = rows[subject]?.get(place);
      const answer = answerAsDrawn(row, "change", estimated);
      const running = row && parseMinute(row.minute) === source.minute;
      const part = !row?.missing_minutes ? "" : running ? " so far" : " in part of the period";
      return (
        answer &&
        el(
          "span",
          {},
          el("bdi", {}, title),
          ` ${formatNumber(answer.value)}${part} (${answer.interval}) `,
          qualityOf(answer),
        )
      );
    });
    fill(byId("trends-readout"), el("b", {}, names.get(place)), ...lines);
  }
}

export const repaintTrends = () => plot?.redraw();

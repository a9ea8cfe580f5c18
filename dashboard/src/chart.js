import { isDelayed, isIncomplete, qualityOf } from "./answers.js";
import { byId, el, fill, say } from "./dom.js";
import { formatNumber } from "./figures.js";
import { BAR_REACH_MINUTES, columnsOf, isMidHour, whiskerOf } from "./columns.js";
import { DAY, formatClock, HOUR } from "./time.js";
import uPlot from "./uPlot.esm.js";

const LEAST_HEIGHT_STDDEVS = 12;
const KEY_STEPS = new Map([
  ["ArrowLeft", -15],
  ["ArrowRight", 15],
  ["Home", -DAY],
  ["End", DAY],
]);
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @type {Point[]} */
let points = [];
let bars = false;
/** @type {uPlot | undefined} */
let plot;

/**
 * A canvas cannot use the style sheet, so it borrows the legend's colours.
 * @param {string} id
 */
const ink = (id) => () => getComputedStyle(byId(id)).color;

/** @type {(series: uPlot.Series) => uPlot.Series} */
const line = (series) => ({ points: { show: false }, ...series });

function createPlot() {
  const frame = byId("chart");
  const size = () => ({ width: frame.clientWidth, height: frame.clientHeight });
  const axis = { stroke: ink("legend"), font: `11px ${getComputedStyle(frame).fontFamily}`, ticks: { show: false } };
  const created = new uPlot(
    {
      ...size(),
      padding: [10, 16, 0, 0],
      legend: { show: false },
      cursor: { y: false, drag: { x: false }, points: { show: false }, bind: { dblclick: () => null } },
      scales: {
        x: { time: false, range: minuteRange },
        y: { range: (_, low, high) => [Math.min(0, low), Math.max(leastHeight(), high * 1.04)] },
      },
      axes: [
        {
          ...axis,
          size: 28,
          space: 64,
          grid: { show: false },
          incrs: [5, 15, 30, 60, 120, 180, 360, 720],
          values: (_, minutes) => minutes.map((minute) => (minute === DAY ? "24:00" : formatClock(minute))),
        },
        {
          ...axis,
          size: 44,
          space: 34,
          grid: { stroke: ink("chart"), width: 1 },
          values: (_, counts) => counts.map(compact.format),
        },
      ],
      series: [
        {},
        line({ fill: ink("ink-zero"), width: 0 }),
        line({ fill: () => ink(bars ? "ink-band" : "ink-wash")(), width: 0 }),
        line({ stroke: ink("ink-yesterday"), width: 1.5 }),
        line({ stroke: "transparent" }),
        line({ stroke: "transparent" }),
        line({ fill: ink("ink-delayed"), width: 0 }),
        line({ fill: ink("ink-incomplete"), width: 0 }),
        line({ stroke: ink("ink-count"), width: 1.75 }),
      ],
      bands: [{ series: [4, 5], fill: () => (bars ? "transparent" : ink("ink-band")()) }],
      hooks: { setCursor: [showReadout], draw: [drawWhiskers, outlineUnfinished, markGaps] },
    },
    columnsOf(points, bars),
    frame,
  );
  new ResizeObserver(() => frame.clientWidth > 0 && created.setSize(size())).observe(frame);
  frame.onkeydown = (event) => moveCursor(created, event);
  frame.onblur = () => created.setCursor({ left: -1, top: -1 });
  return created;
}

/** @param {uPlot} chart */
function drawWhiskers(chart) {
  if (!bars) return;
  const width = Math.round(1.5 * devicePixelRatio);
  chart.ctx.save();
  chart.ctx.fillStyle = ink("ink-count")();
  points.map(whiskerOf).forEach((today, minute) => {
    if (!today || !isMidHour(minute)) return;
    const top = chart.valToPos(Math.min(today.high, chart.scales.y?.max ?? 0), "y", true);
    const left = Math.round(chart.valToPos(minute, "x", true) - width / 2);
    chart.ctx.fillRect(left, top, width, chart.valToPos(today.low, "y", true) - top);
  });
  chart.ctx.restore();
}

/**
 * An hour with minutes still to come, or without a release, is left hollow.
 * @param {uPlot} chart
 */
function outlineUnfinished(chart) {
  const { ctx } = chart;
  ctx.save();
  ctx.strokeStyle = ink("ink-unfinished")();
  ctx.lineWidth = devicePixelRatio;
  ctx.setLineDash([3 * devicePixelRatio, 3 * devicePixelRatio]);
  points.forEach(({ today, unfinished }, minute) => {
    if (!today || !unfinished || !isMidHour(minute)) return;
    const left = chart.valToPos(minute - BAR_REACH_MINUTES, "x", true);
    const top = chart.valToPos(Math.max(0, today.value), "y", true);
    ctx.strokeRect(
      left,
      top,
      chart.valToPos(minute + BAR_REACH_MINUTES, "x", true) - left,
      chart.valToPos(0, "y", true) - top,
    );
  });
  ctx.restore();
}

/**
 * Whether an hour had events, but has no estimate to draw beside the others'.
 * @param {Point} point
 */
const isGap = ({ today, answer }) => bars && !today && answer !== undefined && answer.quality !== "noise";

/**
 * A gap is shaded from top to bottom, so that it passes neither for a bar nor for an empty hour.
 * @param {uPlot} chart
 */
function markGaps(chart) {
  const { ctx, bbox } = chart;
  ctx.save();
  ctx.fillStyle = ink("ink-gap")();
  points.forEach((point, minute) => {
    if (!isGap(point) || !isMidHour(minute)) return;
    const left = chart.valToPos(minute - BAR_REACH_MINUTES, "x", true);
    const width = chart.valToPos(minute + BAR_REACH_MINUTES, "x", true) - left;
    for (let top = bbox.top; top < bbox.top + bbox.height; top += 6 * devicePixelRatio)
      ctx.fillRect(left, top, width, devicePixelRatio);
  });
  ctx.restore();
}

/** Noise that filled the chart would look like something happening. */
function leastHeight() {
  return Math.max(10, LEAST_HEIGHT_STDDEVS * (points.findLast((point) => point.today)?.today?.stddev ?? 0));
}

/** @returns {[number, number]} the whole hours that have data, or the whole day if none has */
function minuteRange() {
  const first = points.findIndex((point) => point.answer ?? point.yesterday);
  const last = points.findLastIndex((point) => point.answer ?? point.yesterday);
  return first < 0 ? [0, DAY] : [first - (first % HOUR), last - (last % HOUR) + HOUR];
}

/**
 * @param {uPlot} chart
 * @param {KeyboardEvent} event
 */
function moveCursor(chart, event) {
  const step = KEY_STEPS.get(event.key);
  if (step === undefined) return;
  event.preventDefault();
  const [first, end] = minuteRange();
  const from = chart.cursor.idx ?? points.findLastIndex((point) => point.answer) - (Math.abs(step) < DAY ? step : 0);
  chart.setCursor({ left: chart.valToPos(Math.max(first, Math.min(end - 1, from + step)), "x"), top: 0 });
}

/** @param {uPlot} chart */
function showReadout({ cursor, over }) {
  const point = points[cursor.idx ?? -1];
  const readout = byId("readout");
  if (!point) return fill(readout);
  /** @type {(name: string, value: string) => Node} */
  const entry = (name, value) => el("p", {}, `${name} `, el("b", {}, value));
  const { label, answer, unfinished, yesterdayText } = point;
  fill(
    readout,
    el("p", {}, `${label} UTC`),
    answer && entry(unfinished ? "So far" : "Total", formatNumber(answer.value)),
    answer && el("p", {}, `${answer.interval} `, qualityOf(answer)),
    yesterdayText !== undefined && entry("Day before", yesterdayText),
  );
  const left = over.offsetLeft + (cursor.left ?? 0);
  const onRight = left < over.offsetWidth / 2;
  readout.style.left = `${Math.max(0, onRight ? left + 12 : left - 12 - readout.offsetWidth)}px`;
}

/**
 * @param {Point[]} dayPoints one for each minute of the day
 * @param {boolean} hourly
 */
export function showChart(dayPoints, hourly) {
  points = dayPoints;
  bars = hourly;
  byId("legend").classList.toggle("bars", hourly);
  const quantity = points.some(({ today }) => today && "refusedShare" in today)
    ? "Estimated events"
    : "Count after caps";
  say("legend-line", quantity);
  say("legend-bar", quantity);
  byId("legend-delayed").hidden = !points.some(({ answer }) => isDelayed(answer));
  byId("legend-incomplete").hidden = !points.some(({ answer }) => isIncomplete(answer));
  byId("legend-gap").hidden = !points.some(isGap);
  byId("legend-unfinished").hidden = points.every((point) => !point.unfinished);
  byId("legend-yesterday").hidden = points.every((point) => !point.yesterday);
  plot ??= createPlot();
  plot.setData(columnsOf(points, hourly));
}

export const repaintChart = () => plot?.redraw();

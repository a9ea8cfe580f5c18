// A row has a count and an estimate, each with several columns. A reader gets one figure, its interval, and a word for its quality.
// The commands' tables follow the same rules, in Answer.java.
import { el } from "./dom.js";
import { estimateOf, figureOf, formatNumber, isSaturated, isUnmeasured, standsClear } from "./figures.js";

const GOOD_WITHIN = 0.1;
const FAIR_WITHIN = 0.3;

/** @type {Record<Quality, string>} */
const MEANINGS = {
  good: "Its 95% interval lies within 10% of it.",
  fair: "Its 95% interval lies within 30% of it.",
  rough: "Its 95% interval reaches further than 30% from it.",
  "at least":
    "It leaves out events that the caps refused, or those of unlisted keys, so quote the interval's lower end.",
  noise: "Noise alone could give this figure.",
  delayed: "Many events arrived late and count in another period than their own, so a rise or fall may be the feed's.",
  incomplete: "An unknown number of this time's events were lost on their way.",
  "delayed and incomplete":
    "Some events were lost and others count in another period than their own, so the truth may be higher or lower.",
};

/**
 * The estimate of all events or, where there is none, the count after caps.
 * @param {Row | undefined} row
 * @param {"count" | "change"} column
 * @returns {Answer | undefined} none if the key is unlisted and look-ups are for listed keys only
 */
export function answerOf(row, column) {
  const count = figureOf(row, column);
  if (!count) return undefined;
  const figure = estimateOf(row, column) ?? count;
  const { value, low, high } = figure;
  const incomplete = column === "change" ? row?.change_incomplete : row?.incomplete;
  const delayed = column === "change" && row?.delayed;
  // A backlog that moved in can outweigh the loss, so not even the lower end holds.
  if (incomplete && delayed)
    return { value, low: undefined, high: undefined, interval: "", quality: "delayed and incomplete" };
  const unbounded = incomplete || isSaturated(row, column) || isUnmeasured(row, column) || row?.listed_only;
  // The mark is about one key's total today. A longer period has its own interval to go by.
  const unconfirmed = row?.unconfirmed && column === "count";
  const reach = Math.max(high - value, value - low) / value;
  /** @type {[unknown, Quality][]} */
  const grades = [
    [incomplete, "incomplete"],
    [delayed, "delayed"],
    [unconfirmed || !standsClear(figure), "noise"],
    [unbounded, "at least"],
    [reach <= GOOD_WITHIN, "good"],
    [reach <= FAIR_WITHIN, "fair"],
  ];
  return {
    value,
    low: unbounded ? Math.max(0, low) : low,
    high: unbounded ? undefined : high,
    interval: unbounded ? `${formatNumber(Math.max(0, low))} or more` : `${formatNumber(low)} to ${formatNumber(high)}`,
    quality: grades.find(([fits]) => fits)?.[1] ?? "rough",
  };
}

/**
 * What a chart reads out. One that draws counts after caps gives the count, also of a row that has an estimate.
 * @param {Row | undefined} row
 * @param {"count" | "change"} column
 * @param {boolean} estimated whether the chart draws estimates
 */
export const answerAsDrawn = (row, column, estimated) =>
  answerOf(
    row && !estimated && estimateOf(row, column) ? { ...row, saturated: true, change_saturated: true } : row,
    column,
  );

/** @param {Answer} answer */
export const qualityOf = ({ quality }) =>
  el(
    "span",
    { className: `quality ${quality.replaceAll(" ", "-")}`, title: MEANINGS[quality] },
    quality === "noise" ? "Cannot be told from zero" : quality,
  );

/**
 * Whether the figure says little by itself.
 * @param {Answer} answer
 */
export const isDoubtful = ({ quality }) =>
  ["noise", "delayed", "incomplete", "delayed and incomplete"].includes(quality);

/** @param {Answer | undefined} answer */
export const isDelayed = (answer) => answer?.quality.startsWith("delayed") ?? false;

/** @param {Answer | undefined} answer */
export const isIncomplete = (answer) => answer?.quality.endsWith("incomplete") ?? false;

import { choice, linkTo } from "./address.js";
import { ifAbsent, readRows, urlOf } from "./api.js";
import { bar, byId, el, say, showLinks } from "./dom.js";
import { compare, figureOf, formatChange, formatMargin, formatNumber, standsClear } from "./figures.js";
import { idOfKey, keyOf, labelsOf } from "./keys.js";
import { listing } from "./scene.js";
import { DAY, formatMinute } from "./time.js";

const ROWS = 12;

const list = choice("list", "lists", [
  { value: "", label: "Top" },
  { value: "rising", label: "Rising" },
]);
const period = choice("over", "windows", [
  { value: "15m", label: "15 min", since: "15m" },
  { value: "", label: "1 hour", since: "1h" },
  { value: "6h", label: "6 hours", since: "6h" },
]);

/** @typedef {{key: Key, row: Row, figure: Figure, before: Figure | undefined}} Entry */

/**
 * @param {Scene} scene
 * @returns {Promise<Entry[]>}
 */
export async function loadRanking(scene) {
  const { minute, view, filters, search } = scene;
  const options = { ...listing(scene, ROWS), search };
  const rising = Boolean(list.current().value);
  const url = rising
    ? urlOf("risers", { ...options, since: period.current().since }, filters)
    : urlOf("top", options, filters);
  const rows = await readRows(url);
  const keys = rows.map((row) => Object.fromEntries(keyOf(row, view)));
  const dayBefore = rising
    ? undefined
    : await readRows(urlOf("counts"), { minute: formatMinute(minute - DAY), keys }).catch(ifAbsent);
  return rows.map((row, place) => ({
    key: keyOf(row, view),
    row,
    figure: /** @type {Figure} */ (figureOf(row, rising ? "change" : "count")),
    before: figureOf(dayBefore?.[place], "count"),
  }));
}

/**
 * @param {Scene} scene
 * @param {Entry[]} entries
 * @param {Key | undefined} charted
 */
export function showRanking(scene, entries, charted) {
  const rising = Boolean(list.current().value);
  list.show();
  period.show();
  byId("windows").hidden = !rising;
  say("ranking-note", entries.some(({ before }) => before) ? "against the day before" : "");
  const largest = entries[0]?.figure.value ?? 0;
  showLinks(
    byId("ranking"),
    entries.map((entry) => ({
      id: idOfKey(entry.key),
      href: linkTo({}, entry.key),
      current: charted !== undefined && idOfKey(entry.key) === idOfKey(charted),
      content: [...describe(entry, rising), bar(entry.figure.value / largest)],
    })),
  );
  say("no-rows", entries.length > 0 ? "" : explainEmpty(scene));
}

/**
 * @param {Entry} entry
 * @param {boolean} rising
 */
function describe({ key, row, figure, before }, rising) {
  const [subject, ...others] = labelsOf(key);
  const clear = standsClear(figure);
  const comparison = before && compare(figure, before);
  const estimate = !rising && typeof row.estimate === "number" ? ` · est. ${formatNumber(row.estimate)}` : "";
  return [
    el("span", { className: "subject" }, subject),
    el("span", { className: clear ? "amount" : "amount muted" }, (rising ? formatChange : formatNumber)(figure.value)),
    el(
      "span",
      { className: "about" },
      ...others,
      comparison && el("span", { className: comparison.trend }, comparison.text),
      rising && clear && el("span", {}, `${formatNumber(Number(row.count))} in the day`),
      !clear && el("span", { className: "unclear" }, "Cannot be told from zero"),
    ),
    el("span", { className: "margin" }, formatMargin(figure) + estimate),
  ];
}

/** @param {Scene} scene */
function explainEmpty({ search, filters, view }) {
  const opening = search || filters.size > 0 ? "No listed key matches." : "Nothing is listed yet.";
  return `${opening} A key is listed once its count passes about ${formatNumber(view.min_threshold)}, so that its name gives no listener away.`;
}

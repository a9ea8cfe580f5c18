import { choice, FILTER, linkTo } from "./address.js";
import { ifAbsent, readRows, urlOf } from "./api.js";
import { detailOf, detailsOf, showGroups } from "./catalogue.js";
import { bar, byId, el, say, showLinks } from "./dom.js";
import { compareDays, estimateOf, figureOf, formatChange, formatMargin, formatNumber, standsClear } from "./figures.js";
import { idOfKey, keyOf, labelsOf, whatIsCounted } from "./keys.js";
import { listing } from "./scene.js";
import { DAY, formatLength, formatMinute } from "./time.js";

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

/**
 * A riser has no figure if it was listed only within the period, and look-ups are for listed keys only.
 * @typedef {{key: Key, row: Row, figure: Figure | undefined, before: Row | undefined}} Entry
 */

const isRising = () => Boolean(list.current().value);

export const nameOfRanking = () => (isRising() ? `rising-${period.current().since}` : "top");

/**
 * @param {Scene} scene
 * @param {number} rows
 * @param {Record<string, string>} [more]
 */
export function rankingUrl(scene, rows, more) {
  const options = {
    ...listing(scene, rows),
    search: scene.search,
    ...(scene.group && { group_by: scene.group }),
    ...more,
  };
  return isRising()
    ? urlOf("risers", { ...options, since: period.current().since }, scene.filters)
    : urlOf("top", options, scene.filters);
}

/**
 * @param {Scene} scene
 * @returns {Promise<Entry[]>}
 */
export async function loadRanking(scene) {
  const { minute, view, group } = scene;
  const rising = isRising();
  const rows = await readRows(rankingUrl(scene, ROWS));
  const keys = rows.map((row) => Object.fromEntries(keyOf(row, view)));
  const dayBefore =
    rising || group
      ? undefined
      : await readRows(urlOf("counts"), { minute: formatMinute(minute - DAY), keys }).catch(ifAbsent);
  return rows.map((row, place) => ({
    key: group ? new Map([[group, String(row[group])]]) : keyOf(row, view),
    row,
    figure: figureOf(row, rising ? "change" : "count"),
    before: dayBefore?.[place],
  }));
}

/**
 * The key that is charted until one is chosen. A group is no key, so then it is the first that would be ranked.
 * @param {Scene} scene
 * @param {Entry[]} entries
 */
export const firstKey = async (scene, entries) =>
  (scene.group ? await loadRanking({ ...scene, group: undefined }) : entries)[0]?.key;

/**
 * @param {Scene} scene
 * @param {Entry[]} entries
 * @param {Key | undefined} charted
 */
export function showRanking(scene, entries, charted) {
  const rising = isRising();
  list.show();
  period.show();
  showGroups(scene);
  const sums = scene.group ? ` Each ${scene.group} adds up listed keys only, so it is too low.` : "";
  say("counted", whatIsCounted(scene.view) + sums);
  byId("windows").hidden = !rising;
  const missing = entries[0]?.row.missing_minutes;
  const compared = entries.some(({ row, before }) => compareDays(row, before));
  say(
    "ranking-note",
    missing ? `without ${formatLength(missing)} that have no release` : compared ? "against the day before" : "",
  );
  const largest = entries.find(({ figure }) => figure)?.figure?.value ?? 0;
  showLinks(
    byId("ranking"),
    entries.map((entry) => ({
      id: idOfKey(entry.key),
      href: scene.group
        ? linkTo({ by: "", [FILTER + scene.group]: entry.key.get(scene.group) ?? "" }, new Map())
        : linkTo({}, entry.key),
      current: charted !== undefined && idOfKey(entry.key) === idOfKey(charted),
      content: [...describe(scene, entry, rising), bar((entry.figure?.value ?? 0) / largest)],
    })),
  );
  say("no-rows", entries.length > 0 ? "" : explainEmpty(scene));
  byId("look-up-search").hidden = entries.length > 0 || !scene.search;
}

/**
 * @param {Scene} scene
 * @param {Entry} entry
 * @param {boolean} rising
 */
function describe(scene, { key, row, figure, before }, rising) {
  const { group } = scene;
  const [subject, ...others] = labelsOf(key, group ? (row[group] ? "" : `No ${group}`) : detailOf(scene, row, "title"));
  const clear = !figure || standsClear(figure);
  const comparison = compareDays(row, before);
  const raw = estimateOf(row, rising ? "change" : "count");
  const estimate = raw ? ` · est. ${raw.saturated ? "saturated" : formatNumber(raw.value)}` : "";
  const amount = figure ? (rising ? formatChange : formatNumber)(figure.value) : "Newly listed";
  return [
    el("span", { className: "subject" }, subject, ...(group ? [] : detailsOf(scene, row, ["artist"]))),
    el("span", { className: clear ? "amount" : "amount muted" }, amount),
    el(
      "span",
      { className: "about" },
      group && el("span", {}, `${formatNumber(Number(row.keys))} listed`),
      ...others,
      comparison && el("span", { className: comparison.trend }, comparison.text),
      rising && clear && el("span", {}, `${formatNumber(Number(row.count))} in the day`),
      !clear && el("span", { className: "unclear" }, "Cannot be told from zero"),
    ),
    el("span", { className: "margin" }, figure ? formatMargin(figure) + estimate : ""),
  ];
}

/** @param {Scene} scene */
function explainEmpty({ search, filters, view }) {
  const opening = search || filters.size > 0 ? "No listed key matches." : "Nothing is listed yet.";
  return `${opening} A key is listed once its count passes about ${formatNumber(view.min_threshold)}, so that its name gives no listener away.`;
}

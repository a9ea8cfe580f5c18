import { choice, linkTo } from "./address.js";
import { answerOf, isDoubtful, qualityOf } from "./answers.js";
import { ifAbsent, readRows, urlOf } from "./api.js";
import { detailOf, detailsOf, narrowedTo, showGroups, withIds } from "./catalogue.js";
import { compareDays, dayUpTo } from "./comparison.js";
import { aim, bar, byId, el, fill, keep, say, showLinks } from "./dom.js";
import { formatChange, formatNumber } from "./figures.js";
import { idOfKey, isWhole, keyOf, labelsOf, whatIsCounted } from "./keys.js";
import { creditsOf, namesakesOf } from "./names.js";
import { listing, narrowing } from "./scene.js";
import { DAY, formatDay, formatLength, HOUR } from "./time.js";

const ROWS = 12;
/** For so long after midnight, the page says that counts started again. */
const YOUNG_DAY_MINUTES = 6 * HOUR;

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
 * Where look-ups are for listed keys only, a riser has no figure if a key of it was unlisted for part of the period.
 * @typedef {{key: Key, row: Row, credits: string, answer: Answer | undefined, comparison: ReturnType<typeof compareDays>}} Entry
 */

/** @param {Scene} scene */
const isRising = (scene) => Boolean(list.current(scene).value);

/**
 * Whether the ranking's rows are set against the day before.
 * @param {Scene} scene
 */
export const isCompared = (scene) => scene.hasDayBefore && !scene.group && !isRising(scene);

/** @param {Scene} scene */
export const nameOfRanking = (scene) => (isRising(scene) ? `rising-${period.current(scene).since}` : "top");

/**
 * @param {Scene} scene
 * @param {number} rows
 * @param {Record<string, string>} [more]
 */
export function rankingUrl(scene, rows, more) {
  const options = {
    ...listing(scene, rows),
    ...narrowing(scene),
    ...(scene.group && { group_by: withIds(scene.group, scene.columns).join(",") }),
    ...more,
  };
  return isRising(scene)
    ? urlOf("risers", { ...options, since: period.current(scene).since }, scene.filters)
    : urlOf("top", options, scene.filters);
}

/**
 * @param {Scene} scene
 * @returns {Promise<Entry[]>}
 */
export async function loadRanking(scene) {
  const { minute, view, group } = scene;
  const rising = isRising(scene);
  const rows = await readRows(rankingUrl(scene, ROWS));
  const keys = rows.map((row) => Object.fromEntries(keyOf(row, view)));
  /** @param {number} last */
  const upTo = async (last) =>
    isCompared(scene) ? await readRows(urlOf("counts"), { ...dayUpTo(last), keys }).catch(ifAbsent) : undefined;
  const [today, dayBefore] = await Promise.all([upTo(minute), upTo(minute - DAY)]);
  const credits = await Promise.all(rows.map((row) => creditsAmong(scene, rows, row)));
  return rows.map((row, place) => ({
    key: group
      ? new Map(withIds(group, scene.columns).map((name) => [name, String(row[name] ?? "")]))
      : keyOf(row, view),
    row,
    credits: credits[place] ?? "",
    answer: answerOf(row, rising ? "change" : "count"),
    comparison: compareDays(today?.[place], dayBefore?.[place]),
  }));
}

/**
 * Whose a group is, if another row has its name.
 * @param {Scene} scene
 * @param {Row[]} rows
 * @param {Row} row
 */
async function creditsAmong(scene, rows, row) {
  const { group } = scene;
  if (!group || !row[group] || rows.every((other) => other === row || other[group] !== row[group])) return "";
  const id = String(row[`${group}_id`]);
  const [found] = await namesakesOf(group, { name: String(row[group]), id });
  return (found && creditsOf(found)) || id;
}

/**
 * The chosen key, or else the first that would be ranked without groups. What a chosen one lacks comes from the filters,
 * and then from the largest row that fits. If none is listed, it stays a part of a key.
 * @param {Scene} scene
 * @param {Entry[]} entries
 */
export async function keyToChart(scene, entries) {
  const { view, group, filters, chosen } = scene;
  if (!chosen) return (group ? await loadRanking({ ...scene, group: undefined }) : entries)[0]?.key;
  /** @type {Key} */
  const key = new Map();
  for (const field of view.key) {
    const value = chosen.get(field) ?? filters.get(field);
    if (value) key.set(field, value);
  }
  const [largest] = isWhole(key, view) ? [] : await readRows(urlOf("top", listing(scene, 1), key));
  return largest ? keyOf(largest, view) : key;
}

/**
 * @param {Scene} scene
 * @param {Entry[]} entries
 * @param {Key | undefined} charted
 */
export function showRanking(scene, entries, charted) {
  const rising = isRising(scene);
  list.show(scene);
  period.show(scene);
  showGroups(scene);
  const sums = entries.some(({ row }) => row.listed_only) ? " A sum without an upper end may lack unlisted keys." : "";
  const byName = scene.group === "album" && !scene.columns.includes("album_id");
  const namesakes = byName ? " The catalogue has no album_id, so a row is all albums of its name." : "";
  const values = entries.flatMap(({ answer }) => answer?.value ?? []);
  const inOrder = values.every((value, place) => value <= (values[place - 1] ?? value));
  say(
    "counted",
    whatIsCounted(scene.view) + sums + namesakes + (inOrder ? "" : " The order is that of the counts after caps."),
  );
  byId("windows").hidden = !rising;
  const missing = entries[0]?.row.missing_minutes;
  const compared = entries.some(({ comparison }) => comparison);
  say(
    "ranking-note",
    missing ? `without ${formatLength(missing)} that have no release` : compared ? "against the day before" : "",
  );
  const largest = Math.max(0, ...values);
  showLinks(
    byId("ranking"),
    entries.map((entry) => ({
      id: idOfKey(entry.key),
      target: () =>
        scene.group
          ? linkTo(
              { by: "", ...narrowedTo(scene.group, entry.key.get(scene.group), entry.key.get(`${scene.group}_id`)) },
              new Map(),
            )
          : linkTo({}, entry.key),
      current: charted !== undefined && idOfKey(entry.key) === idOfKey(charted),
      content: [...describe(scene, entry, rising), bar((entry.answer?.value ?? 0) / largest)],
    })),
  );
  showNewDay(scene, entries);
  say("no-rows", entries.length > 0 ? "" : explainEmpty(scene));
  byId("look-up-search").hidden = entries.length > 0 || !scene.search;
}

/**
 * Yesterday's hits are gone from the ranking at midnight, and take a while to come back.
 * @param {Scene} scene
 * @param {Entry[]} entries
 */
function showNewDay({ minute, hasDayBefore }, entries) {
  const age = (minute % DAY) + 1;
  const shown = hasDayBefore && age < DAY && (age <= YOUNG_DAY_MINUTES || entries.length === 0);
  keep(
    byId("new-day"),
    shown ? [{ id: "note" }] : [],
    () => el("span", {}, el("span", {}), el("a", {}, "See the day before")),
    (note) => {
      fill(
        /** @type {Element} */ (note.firstChild),
        `Counts started again at midnight UTC, ${formatLength(age)} ago. `,
      );
      aim(/** @type {HTMLAnchorElement} */ (note.lastChild), () => linkTo({ day: formatDay(minute - DAY) }));
    },
  );
}

/**
 * @param {Scene} scene
 * @param {Entry} entry
 * @param {boolean} rising
 */
function describe(scene, { key, row, credits, answer, comparison }, rising) {
  const { group } = scene;
  const [subject, ...others] = labelsOf(key, group ? (row[group] ? "" : `No ${group}`) : detailOf(scene, row, "title"));
  const clear = !answer || !isDoubtful(answer);
  const total = answerOf(row, "count");
  const absence = !total ? "Not listed today" : group ? "Partly unlisted" : "Newly listed";
  const amount = answer ? (rising ? formatChange : formatNumber)(answer.value) : absence;
  return [
    el(
      "span",
      { className: "subject" },
      subject,
      ...(group ? [credits !== "" && el("bdi", {}, credits)] : detailsOf(scene, row, ["artist"])),
    ),
    el("span", { className: clear ? "amount" : "amount muted" }, amount),
    el(
      "span",
      { className: "about" },
      group && el("span", {}, `${formatNumber(Number(row.keys))} listed`),
      ...(group ? [] : others),
      comparison && el("span", { className: comparison.trend }, comparison.text),
      rising && clear && total && el("span", {}, `${formatNumber(total.value)} in the day`),
    ),
    el("span", { className: "margin" }, answer && el("span", {}, answer.interval), answer && qualityOf(answer)),
  ];
}

/** @param {Scene} scene */
function explainEmpty({ search, filters, without, view }) {
  const opening = search || filters.size + without.length > 0 ? "No listed key matches." : "Nothing is listed yet.";
  return `${opening} A key is listed once its count passes about ${formatNumber(view.min_threshold)}, so that its name gives no listener away.`;
}

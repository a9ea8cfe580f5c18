// Any key can be read by name, and one that nobody played reads as noise. So typed text is matched to keys that exist.
import { ifAbsent, Problem, readRows, urlOf } from "./api.js";
import { detailOf } from "./catalogue.js";
import { keyOf, subjectOf, valueOf } from "./keys.js";
import { countryOf, speltLike } from "./places.js";
import { listing } from "./scene.js";
import { formatMinute, midnightBefore } from "./time.js";

const MOST_SEARCHED = 10_000;
const values = new Intl.Collator("en", { sensitivity: "base" });
const names = new Intl.Collator("en", { sensitivity: "base", ignorePunctuation: true });

/** @type {(one: string, other: string) => boolean} */
export const areSameName = (one, other) => names.compare(one, other) === 0;

/** @typedef {{key: Key, row: Row | undefined}} Candidate */

/**
 * @param {Row[]} rows
 * @param {string} field
 */
export const valuesIn = (rows, field) => [...new Set(rows.map((row) => valueOf(row, field)))];

/**
 * The keys that typed text may mean. It is `certain` if there is one, and the text spells all of it. `unknown` names a field whose
 * text fits nothing.
 * @param {Scene} scene
 * @param {Row[]} largestRows
 * @param {Key} typed
 * @returns {Promise<{candidates: Candidate[], certain: boolean, unknown?: string}>}
 */
export async function keysMeant(scene, largestRows, typed) {
  const [asTyped] = await lookUp(scene, typed);
  if (asTyped?.listed) return { candidates: [{ key: typed, row: asTyped }], certain: true };
  const [[field, text] = ["", ""], ...others] = typed;
  /** @type {Key} */
  const qualifiers = new Map();
  for (const [name, spelt] of others) {
    const value = await valueMeant(scene, largestRows, name, spelt);
    if (value === undefined) return { candidates: [], certain: false, unknown: name };
    qualifiers.set(name, value);
  }
  const inCatalogue = scene.columns.some((column) => detailOf(scene, asTyped, column));
  const { subjects, whole } = inCatalogue
    ? { subjects: new Map([[text, asTyped]]), whole: true }
    : await subjectsMeant(scene, text, qualifiers);
  const candidates = [...subjects].map(([subject, row]) => ({ key: new Map([[field, subject], ...qualifiers]), row }));
  const [only] = candidates;
  if (!only) return { candidates, certain: false, unknown: field };
  const certain = whole && candidates.length === 1;
  if (certain) only.key = (await listedAlike(scene, only.key, typed)) ?? only.key;
  return { candidates, certain };
}

/** @type {(field: string, text: string, value: string) => boolean} */
function isAlike(field, text, value) {
  const country = countryOf(field, text);
  return (
    values.compare(text.trim(), value.trim()) === 0 || (country !== undefined && country === countryOf(field, value))
  );
}

/**
 * The text itself if it is known, else a known value that means the same.
 * @param {string} field
 * @param {string} text
 * @param {string[]} known
 */
const valueAmong = (field, text, known) =>
  known.includes(text) ? text : known.find((value) => isAlike(field, text, value));

/**
 * A region, a type or the like: one that a listed key has, or else a country. There is none for any other text.
 * @param {Scene} scene
 * @param {Row[]} largestRows
 * @param {string} field
 * @param {string} text
 */
async function valueMeant(scene, largestRows, field, text) {
  const ofLargest = valueAmong(field, text, valuesIn(largestRows, field));
  if (ofLargest) return ofLargest;
  const listed =
    valueAmong(field, text, valuesIn(await search(scene, text), field)) ??
    valueAmong(field, text, valuesIn(await search(scene, ""), field));
  const known = valuesIn(largestRows.length > 0 ? largestRows : await search(scene, ""), field);
  const country = countryOf(field, text);
  return listed ?? (country && speltLike(field, country, known));
}

/**
 * A listed key of the same subject that reads as typed. Other subjects may have its region in another spelling.
 * @param {Scene} scene
 * @param {Key} key
 * @param {Key} typed
 */
async function listedAlike(scene, key, typed) {
  const [, ...others] = typed;
  if (others.length === 0) return undefined;
  const rows = await readRows(urlOf("top", listing(scene, MOST_SEARCHED), new Map([...key].slice(0, 1))));
  const alike = rows.filter((row) => others.every(([field, text]) => isAlike(field, text, valueOf(row, field))));
  const row = alike.find((each) => others.every(([field, text]) => valueOf(each, field) === text)) ?? alike[0];
  return row && keyOf(row, scene.view);
}

/**
 * The tracks that have the text as their id, their title, or their artist and title. Failing those, all that a search finds.
 * @param {Scene} scene
 * @param {string} text
 * @param {Key} qualifiers
 * @returns {Promise<{subjects: Map<string, Row | undefined>, whole: boolean}>}
 */
async function subjectsMeant(scene, text, qualifiers) {
  const field = subjectOf(scene.view);
  /** @param {Row[]} rows */
  const bySubject = (rows) => new Map(rows.map((row) => [valueOf(row, field), row]));
  const found = bySubject(await search(scene, text));
  if (found.has(text)) return { subjects: new Map([[text, found.get(text)]]), whole: true };
  const named = [...found.values()].filter((row) => {
    const [title, artist] = ["title", "artist"].map((column) => detailOf(scene, row, column));
    return (
      isAlike(field, text, valueOf(row, field)) ||
      (title && [title, `${artist} ${title}`, `${title} ${artist}`].some((name) => areSameName(text, name)))
    );
  });
  if (!scene.columns.includes("title")) {
    if (named.length > 0) return { subjects: bySubject(named), whole: true };
    // Only a catalogue can tell an unlisted track from a misspelt one.
    if (scene.columns.length > 0) return { subjects: found, whole: false };
    return { subjects: new Map([[text.trim(), undefined]]), whole: true };
  }
  // The catalogue also has the tracks that are not listed, but finds a title only as it is spelt there.
  const spellings = new Set([text.trim(), ...named.map((row) => detailOf(scene, row, "title"))]);
  const titled = await Promise.all(
    [...spellings]
      .filter((title) => areSameName(text, title))
      .map((title) => lookUp(scene, new Map([["title", title], ...qualifiers]))),
  );
  const subjects = bySubject([...named, ...titled.flat()]);
  return subjects.size > 0 ? { subjects, whole: true } : { subjects: found, whole: false };
}

/**
 * The largest listed rows that have the text. Little is listed just after midnight, so those of the day before count too.
 * @param {Scene} scene
 * @param {string} text
 */
async function search(scene, text) {
  /** @param {number} minute */
  const listedAt = (minute) =>
    readRows(urlOf("top", { ...listing({ ...scene, minute }, MOST_SEARCHED), search: text }));
  const [today, yesterday] = await Promise.all([
    listedAt(scene.minute),
    scene.hasDayBefore ? listedAt(midnightBefore(scene.minute) - 1).catch(ifAbsent) : undefined,
  ]);
  return [...today, ...(yesterday ?? [])];
}

/**
 * There are no rows for a title that the catalogue lacks.
 * @param {Scene} scene
 * @param {Key} key
 */
const lookUp = ({ minute }, key) =>
  readRows(urlOf("counts"), { minute: formatMinute(minute), keys: [Object.fromEntries(key)] }).catch((error) => {
    if (error instanceof Problem && error.status === 404) return [];
    throw error;
  });

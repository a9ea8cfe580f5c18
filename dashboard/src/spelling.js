// Any key can be read by name, and one that nobody played reads as noise. So typed text is matched to keys that exist.
import { Problem, readRows, urlOf } from "./api.js";
import { detailOf } from "./catalogue.js";
import { codeOfPlace, keyOf, nameOfValue, subjectOf, valueOf } from "./keys.js";
import { listing } from "./scene.js";
import { formatMinute } from "./time.js";

const MOST_SEARCHED = 10_000;

/** @param {string} text */
const plain = (text) => text.trim().toLowerCase();

/**
 * @param {Row[]} rows
 * @param {string} field
 */
export const valuesIn = (rows, field) => [...new Set(rows.map((row) => valueOf(row, field)))];

/**
 * The key that typed text means. There is none if the page shows titles, and the text is no title or track that is known.
 * @param {Scene} scene
 * @param {Row[]} largestRows
 * @param {Key} typed
 * @returns {Promise<Key | undefined>}
 */
export async function keyMeant(scene, largestRows, typed) {
  const [asTyped] = await lookUp(scene, typed);
  if (asTyped?.listed) return typed;
  const field = subjectOf(scene.view);
  /** @type {Key} */
  const key = new Map();
  for (const [name, text] of typed) {
    const known = valuesIn(largestRows, name);
    const value =
      valueAmong(name, text, known) ??
      (name === field ? undefined : valueAmong(name, text, valuesIn(await search(scene, text.trim()), name)));
    key.set(name, value ?? valueGuessed(name, text, known));
  }
  if (scene.columns.some((column) => detailOf(scene, asTyped, column))) {
    key.set(field, String(typed.get(field)));
  } else if (!valuesIn(largestRows, field).includes(String(key.get(field)))) {
    const subject = await subjectMeant(scene, key);
    if (subject === undefined) return undefined;
    key.set(field, subject);
  }
  return (await listedAlike(scene, key, typed)) ?? key;
}

/** @type {(field: string, text: string, value: string) => boolean} */
const isAlike = (field, text, value) => [value, nameOfValue(field, value)].map(plain).includes(plain(text));

/**
 * The text itself if it is known, else a known value that the page shows that way.
 * @param {string} field
 * @param {string} text
 * @param {string[]} known
 */
const valueAmong = (field, text, known) =>
  known.includes(text) ? text : known.find((value) => isAlike(field, text, value));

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
  const alike = rows.filter((row) =>
    others.every(([field, text]) =>
      [text, String(key.get(field))].some((one) => isAlike(field, one, valueOf(row, field))),
    ),
  );
  const row = alike.find((each) => others.every(([field, text]) => valueOf(each, field) === text)) ?? alike[0];
  return row && keyOf(row, scene.view);
}

/**
 * A country's code, spelt as most known values are, or else the text.
 * @param {string} field
 * @param {string} text
 * @param {string[]} known
 */
function valueGuessed(field, text, known) {
  const code = codeOfPlace(field, plain(text));
  if (!code) return text.trim();
  const capitals = known.filter((value) => /^[A-Z]{2}$/.test(value)).length;
  const smalls = known.filter((value) => /^[a-z]{2}$/.test(value)).length;
  const names = known.filter((value) => codeOfPlace(field, plain(value))).length;
  if (names > capitals + smalls) return text.trim();
  return smalls > capitals ? code.toLowerCase() : code;
}

/**
 * Looks beyond the largest rows: in the catalogue for the exact title, and then among the listed keys in any case.
 * @param {Scene} scene
 * @param {Key} key
 */
async function subjectMeant(scene, key) {
  const [[field, text] = ["", ""], ...others] = key;
  const hasTitles = scene.columns.includes("title");
  /** @param {string} title */
  async function mostPlayed(title) {
    const rows = await lookUp(scene, new Map([["title", title], ...others])).catch((error) => {
      if (error instanceof Problem && error.status === 404) return [];
      throw error;
    });
    const [largest] = rows.toSorted((one, other) => Number(other.count) - Number(one.count));
    return largest && valueOf(largest, field);
  }
  const titled = hasTitles ? await mostPlayed(text) : undefined;
  if (titled) return titled;
  const found = await search(scene, text);
  const tracks = valuesIn(found, field);
  const track = tracks.includes(text) ? text : tracks.find((value) => plain(value) === plain(text));
  if (track || !hasTitles) return track ?? text;
  const title = found.map((row) => detailOf(scene, row, "title")).find((each) => plain(each) === plain(text));
  return title && mostPlayed(title);
}

/** @type {(scene: Scene, text: string) => Promise<Row[]>} */
const search = (scene, text) => readRows(urlOf("top", { ...listing(scene, MOST_SEARCHED), search: text }));

/**
 * @param {Scene} scene
 * @param {Key} key
 */
const lookUp = ({ minute }, key) =>
  readRows(urlOf("counts"), { minute: formatMinute(minute), keys: [Object.fromEntries(key)] });

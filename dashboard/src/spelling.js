// Any key can be read by name, and one that nobody played reads as noise. So typed text is matched to keys that exist.
import { Problem, readRows, urlOf } from "./api.js";
import { detailOf } from "./catalogue.js";
import { codeOfPlace, nameOfValue, subjectOf, valueOf } from "./keys.js";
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
  const key = new Map([...typed].map(([name, text]) => [name, valueMeant(name, text, valuesIn(largestRows, name))]));
  if (scene.columns.some((column) => detailOf(scene, asTyped, column))) return key.set(field, String(typed.get(field)));
  if (valuesIn(largestRows, field).includes(String(key.get(field)))) return key;
  const subject = await subjectMeant(scene, key);
  return subject === undefined ? undefined : key.set(field, subject);
}

/**
 * The text itself if it is known, else a known value that the page shows that way, else a country's code.
 * @param {string} field
 * @param {string} text
 * @param {string[]} known
 */
function valueMeant(field, text, known) {
  if (known.includes(text)) return text;
  const alike = known.find((value) => [value, nameOfValue(field, value)].map(plain).includes(plain(text)));
  if (alike) return alike;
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
  const found = await readRows(urlOf("top", { ...listing(scene, MOST_SEARCHED), search: text }));
  const tracks = valuesIn(found, field);
  const track = tracks.includes(text) ? text : tracks.find((value) => plain(value) === plain(text));
  if (track || !hasTitles) return track ?? text;
  const title = found.map((row) => detailOf(scene, row, "title")).find((each) => plain(each) === plain(text));
  return title && mostPlayed(title);
}

/**
 * @param {Scene} scene
 * @param {Key} key
 */
const lookUp = ({ minute }, key) =>
  readRows(urlOf("counts"), { minute: formatMinute(minute), keys: [Object.fromEntries(key)] });

// Any key can be read by name, and one that nobody played reads as noise. So typed text is matched to the known values.
import { linkTo } from "./address.js";
import { readRows, urlOf } from "./api.js";
import { detailOf } from "./catalogue.js";
import { byId, el, fill, keep } from "./dom.js";
import { codeOfPlace, nameOfValue, subjectOf, valueOf } from "./keys.js";
import { formatMinute } from "./time.js";

/** @type {Row[]} */
let knownRows = [];
/** @type {Scene | undefined} */
let shown;

/** @param {string} text */
const plain = (text) => text.trim().toLowerCase();

/** @param {string} field */
const knownValues = (field) => [...new Set(knownRows.map((row) => valueOf(row, field)))];

const inputs = () => [...byId("look-up-fields").querySelectorAll("input")];

/**
 * The value that the text means: itself if it is known, else a known one that the page shows that way.
 * @param {string} field
 * @param {string} typed
 */
function resolve(field, typed) {
  const known = knownValues(field);
  if (known.includes(typed)) return typed;
  const alike = known.find((value) => [value, nameOfValue(field, value)].map(plain).includes(plain(typed)));
  const usesCodes = known.every((value) => value.length === 2);
  return alike ?? (usesCodes ? codeOfPlace(field, plain(typed)) : undefined) ?? typed.trim();
}

/**
 * The most played track that has the subject as its title, if it is not a known track itself.
 * @param {Key} key
 */
async function trackTitled(key) {
  const [[field, title] = ["", ""], ...others] = key;
  if (!shown?.columns.includes("title") || knownValues(field).includes(title)) return undefined;
  const listed = knownRows.find((row) => plain(String(row.title ?? "")) === plain(title));
  const keys = [Object.fromEntries([["title", listed?.title ?? title], ...others])];
  // Without an answer the text is looked up as it is, and the page then says what is wrong.
  const rows = await readRows(urlOf("counts"), { minute: formatMinute(shown.minute), keys }).catch(() => []);
  const largest = rows.toSorted((one, other) => Number(other.count) - Number(one.count))[0];
  return largest && valueOf(largest, field);
}

export function watchLookUp() {
  byId("look-up-form").onsubmit = async (event) => {
    event.preventDefault();
    inputs().forEach((input) => (input.value = resolve(input.name, input.value)));
    const key = new Map(inputs().map((input) => [input.name, input.value]));
    const track = await trackTitled(key);
    if (track) key.set(String(inputs()[0]?.name), track);
    location.assign(linkTo({}, key));
    byId("detail").scrollIntoView({ block: "nearest" });
  };
}

/**
 * @param {Scene} scene
 * @param {Row[]} largestRows
 */
export function showLookUp(scene, largestRows) {
  const { view, search, filters } = scene;
  shown = scene;
  const titles = new Map(largestRows.map((row) => [valueOf(row, subjectOf(view)), detailOf(scene, row, "title")]));
  knownRows = largestRows;
  keep(
    byId("look-up-fields"),
    view.key.map((id) => ({ id })),
    createField,
    (label, { id }) => {
      const options = knownValues(id).map((value) =>
        el("option", { value, label: (id === subjectOf(view) && titles.get(value)) || nameOfValue(id, value) }),
      );
      const input = /** @type {HTMLInputElement} */ (label.querySelector("input"));
      // New options would disturb a list that is open.
      if (input !== document.activeElement) fill(/** @type {Element} */ (label.lastElementChild), ...options);
    },
  );
  byId("look-up-search").onclick = () => {
    /** @type {HTMLDetailsElement} */ (byId("look-up")).open = true;
    inputs().forEach((input, place) => (input.value = place === 0 ? search : (filters.get(input.name) ?? "")));
    (inputs().find((input) => !input.value) ?? inputs()[0])?.focus();
  };
}

/** @param {{id: string}} field */
function createField({ id }) {
  const list = el("datalist", { id: `known-${encodeURIComponent(id)}` });
  const input = el("input", { name: id, required: true, pattern: ".*\\S.*", autocomplete: "off" });
  input.setAttribute("list", list.id);
  return el("label", {}, id, input, list);
}

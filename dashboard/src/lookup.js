// The form that reads any key by name.
import { linkTo } from "./address.js";
import { detailOf } from "./catalogue.js";
import { aim, byId, el, fill, keep } from "./dom.js";
import { idOfKey, nameOfValue, subjectOf, valueOf } from "./keys.js";
import { keyMeant, valuesIn } from "./spelling.js";

let newestLookUp = 0;

const inputs = () => [...byId("look-up-fields").querySelectorAll("input")];

/**
 * @param {Scene} scene
 * @param {Row[]} largestRows
 */
async function lookUp(scene, largestRows) {
  const number = ++newestLookUp;
  const typed = new Map(inputs().map((input) => [input.name, input.value]));
  const asTyped = aim(el("a", {}, "Look it up as typed"), () => linkTo({}, typed));
  const note = byId("look-up-note");
  fill(note);
  try {
    const key = await keyMeant(scene, largestRows, typed);
    if (number !== newestLookUp) return;
    if (!key) {
      const subject = subjectOf(scene.view);
      return fill(note, `No listed ${subject} has that name, and the catalogue has none spelt exactly so. `, asTyped);
    }
    if (idOfKey(key) !== idOfKey(typed)) fill(note, "That was taken for another spelling. ", asTyped);
    location.assign(linkTo({}, key));
    byId("detail").scrollIntoView({ block: "nearest" });
  } catch (error) {
    if (number === newestLookUp) fill(note, `Nothing was looked up. ${/** @type {Error} */ (error).message}`);
  }
}

/**
 * @param {Scene} scene
 * @param {Row[]} largestRows
 */
export function showLookUp(scene, largestRows) {
  const { view, search, filters } = scene;
  const titles = new Map(largestRows.map((row) => [valueOf(row, subjectOf(view)), detailOf(scene, row, "title")]));
  byId("look-up-form").onsubmit = (event) => {
    event.preventDefault();
    lookUp(scene, largestRows);
  };
  keep(
    byId("look-up-fields"),
    view.key.map((id) => ({ id })),
    createField,
    (label, { id }) => {
      const options = valuesIn(largestRows, id).map((value) =>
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

// The form that reads any key by name.
import { linkTo } from "./address.js";
import { detailOf, detailsOf } from "./catalogue.js";
import { revealDetail } from "./detail.js";
import { aim, byId, el, fill, keep } from "./dom.js";
import { idOfKey, subjectOf, valueOf } from "./keys.js";
import { nameOfValue } from "./places.js";
import { keysMeant, valuesIn } from "./spelling.js";

const MOST_CHOICES = 20;

let newestLookUp = 0;
/** The address that the note under the form is about. */
let noteAddress = "";
/** The address whose refusal the note has told of. A new release leaves a later note as it is. */
let refusedAddress = "";

export function watchLookUp() {
  addEventListener("hashchange", () => {
    if (location.hash === noteAddress) return;
    // A look-up that is still under way must not take the page away from what was chosen since.
    newestLookUp++;
    fill(byId("look-up-note"));
  });
}

const inputs = () => [...byId("look-up-fields").querySelectorAll("input")];

/**
 * @param {Scene} scene
 * @param {Row[]} largestRows
 */
async function lookUp(scene, largestRows) {
  const typed = new Map(inputs().map((input) => [input.name, input.value]));
  const asTyped = aim(el("a", {}, "Look it up as typed"), () => linkTo({}, typed));
  asTyped.addEventListener("click", revealDetail);
  const note = byId("look-up-note");
  fill(note);
  const number = ++newestLookUp;
  noteAddress = location.hash;
  try {
    const { candidates, certain, unknown } = await keysMeant(scene, largestRows, typed);
    if (number !== newestLookUp) return;
    const key = candidates[0]?.key;
    if (!key) return fill(note, explainUnknown(scene, String(unknown), typed), asTyped);
    if (!certain) {
      const choices = choicesOf(scene, candidates, (chosen) => linkTo({}, chosen));
      choices.querySelectorAll("a").forEach((link) => link.addEventListener("click", revealDetail));
      return fill(note, `Which ${subjectOf(scene.view)} do you mean?`, choices);
    }
    const subject = subjectOf(scene.view);
    const byTitle = new Map([...key, [subject, detailOf(scene, candidates[0]?.row, "title")]]);
    if (![key, byTitle].map(idOfKey).includes(idOfKey(typed)))
      fill(note, "That was taken for another spelling. ", asTyped);
    noteAddress = linkTo({}, key);
    location.assign(noteAddress);
    revealDetail();
  } catch (error) {
    if (number === newestLookUp) fill(note, `Nothing was looked up. ${/** @type {Error} */ (error).message}`);
  }
}

/** @type {(scene: Scene, field: string, typed: Key) => string} */
const explainUnknown = ({ view }, field, typed) =>
  field === subjectOf(view)
    ? `No listed ${field} has that name, and the catalogue has none spelt exactly so. `
    : `No such ${field}: no listed key has “${typed.get(field)}”. `;

/**
 * @param {Scene} scene
 * @param {import("./spelling.js").Candidate[]} candidates
 * @param {(key: Key) => string} linkOf
 */
export function choicesOf(scene, candidates, linkOf) {
  const more = candidates.length - MOST_CHOICES;
  return el(
    "ul",
    {},
    ...candidates.slice(0, MOST_CHOICES).map(({ key, row }) => {
      const names = detailsOf(scene, row, ["title", "artist", "album", "released"]);
      const link = aim(el("a", {}, ...names, el("bdi", {}, key.get(subjectOf(scene.view)))), () => linkOf(key));
      return el("li", {}, link);
    }),
    more > 0 && el("li", {}, `And ${more} more. Add the artist to narrow them down.`),
  );
}

/**
 * @param {Scene} scene
 * @param {Row[]} largestRows
 * @param {string} refusal of the chosen key, if any
 */
export function showLookUp(scene, largestRows, refusal) {
  const { view, search, filters } = scene;
  if (refusal && refusedAddress !== scene.address) {
    /** @type {HTMLDetailsElement} */ (byId("look-up")).open = true;
    fill(byId("look-up-note"), refusal);
  }
  refusedAddress = refusal && scene.address;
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

import { FILTER, linkTo, setting } from "./address.js";
import { readRows, urlOf } from "./api.js";
import { byId, el, fill, inputById, keep, showLinks } from "./dom.js";
import { idOfView, nameOfValue, nameOfView, subjectOf, valueOf, viewsOf } from "./keys.js";
import { listing } from "./scene.js";
import { formatDay } from "./time.js";

/** A filter offers the values that occur in this many of the largest rows. */
const FILTER_SOURCE_ROWS = 1000;
const TYPING_MILLIS = 200;

export function watchToolbar() {
  const search = inputById("search");
  let typing = 0;
  search.oninput = () => {
    clearTimeout(typing);
    typing = window.setTimeout(() => location.replace(linkTo({ search: search.value }, new Map())), TYPING_MILLIS);
  };
  addEventListener("keydown", (event) => {
    if (event.key === "/" && !(event.target instanceof HTMLInputElement)) {
      event.preventDefault();
      search.focus();
    }
  });
  const day = inputById("day");
  day.onchange = () => {
    if (day.validity.valid) location.assign(linkTo({ day: day.value === day.max ? "" : day.value }));
  };
  byId("look-up-form").onsubmit = (event) => {
    event.preventDefault();
    const fields = [...byId("look-up-fields").querySelectorAll("input")];
    location.assign(linkTo({}, new Map(fields.map((input) => [input.name, input.value]))));
    byId("detail").scrollIntoView({ block: "nearest" });
  };
}

/** @param {Scene} scene */
export const loadFilterRows = async (scene) =>
  scene.view.key.length > 1 ? readRows(urlOf("top", listing(scene, FILTER_SOURCE_ROWS))) : [];

/**
 * @param {Scene} scene
 * @param {Row[]} filterRows
 * @param {number} latest
 */
export function showToolbar({ minute, privacy, view, filters }, filterRows, latest) {
  showLinks(
    byId("views"),
    viewsOf(privacy).map((each) => ({
      id: idOfView(each),
      href: linkTo({ view: each === privacy ? "" : idOfView(each) }),
      current: each === view,
      content: [nameOfView(each, privacy)],
    })),
  );
  inputById("search").placeholder = `Search by ${subjectOf(view)}`;
  Object.assign(inputById("day"), { min: "1971-01-01", max: formatDay(latest) });
  setUnlessInUse(inputById("search"), setting("search"));
  setUnlessInUse(inputById("day"), formatDay(minute));

  const fields = view.key.map((id) => ({ id }));
  keep(byId("filters"), fields.slice(1), createFilter, (select, { id }) =>
    updateFilter(select, id, filterRows, filters.get(id) ?? ""),
  );
  keep(byId("look-up-fields"), fields, ({ id }) => el("label", {}, id, el("input", { name: id, required: true })));
}

/**
 * @param {HTMLInputElement} input
 * @param {string} value
 */
function setUnlessInUse(input, value) {
  if (input !== document.activeElement) input.value = value;
}

/** @param {{id: string}} field */
function createFilter({ id }) {
  const select = el("select", { ariaLabel: id });
  select.onchange = () => location.assign(linkTo({ [FILTER + id]: select.value }, new Map()));
  return select;
}

/**
 * @param {HTMLSelectElement} select
 * @param {string} field
 * @param {Row[]} rows
 * @param {string} current
 */
function updateFilter(select, field, rows, current) {
  const values = new Set([current, ...rows.map((row) => valueOf(row, field))].filter(Boolean));
  const offered = new Set([...select.options].map((option) => option.value));
  // Rebuilding the options would disturb a list that is open.
  if (select !== document.activeElement || !offered.has(current)) {
    const options = [...values].map((value) => el("option", { value }, nameOfValue(field, value)));
    options.sort((one, other) => one.text.localeCompare(other.text));
    fill(select, el("option", { value: "" }, `Every ${field}`), ...options);
  }
  if (select.value !== current) select.value = current;
}

import { CHOSEN, linkTo, setting } from "./address.js";
import { read, readRows, refusalOf, urlOf } from "./api.js";
import { groupsAmong } from "./catalogue.js";
import { dateField } from "./date-field.js";
import { byId, el, fill, inputById, keep, showLinks } from "./dom.js";
import { idOfView, nameOfView, subjectOf, valueOf, viewsOf } from "./keys.js";
import { nameOfValue } from "./places.js";
import { withChosenFilter } from "./profile-address.js";
import { listing } from "./scene.js";
import { formatDay } from "./time.js";

/** Filters and the look-up offer the values that occur in this many of the largest rows. */
const LARGEST_ROWS = 1000;
const TYPING_MILLIS = 200;

export function watchToolbar() {
  const search = inputById("search");
  let typing = 0;
  let committed = "";
  const commit = () => {
    clearTimeout(typing);
    if (search.value === setting("search")) return;
    location.replace(linkTo({ search: search.value }, new Map()));
    committed = location.href;
  };
  search.oninput = () => {
    clearTimeout(typing);
    typing = window.setTimeout(commit, TYPING_MILLIS);
  };
  search.onblur = commit;
  // Only a move to another address, such as Back, replaces typed text. A redraw never does.
  const follow = () => {
    if (location.href !== committed) {
      clearTimeout(typing);
      search.value = setting("search");
    }
    committed = "";
  };
  addEventListener("hashchange", follow);
  follow();
  addEventListener("keydown", (event) => {
    const isTyping = event.target instanceof HTMLInputElement || event.target instanceof HTMLSelectElement;
    if (event.key === "/" && !isTyping) {
      event.preventDefault();
      search.focus();
    }
  });
}

let today = "";

/** A day without counts leaves the page as it is. */
const showInField = dateField(
  "day",
  "day-note",
  () => `The counts below are of ${setting("day") || today}.`,
  async (day) => {
    const address = location.hash;
    const refusal = day && day !== today ? await refusalOfDay(day) : "";
    const isStillAsked = day === inputById("day").value && address === location.hash;
    if (!refusal && isStillAsked) location.assign(linkTo({ day: day === today ? "" : day }));
    return refusal;
  },
);

/**
 * Any other failure is left to the page, which then meets it too.
 * @param {string} day
 */
const refusalOfDay = (day) =>
  read(urlOf("privacy", { day }))
    .then(() => "", refusalOf)
    .catch(() => "");

/** @param {number | undefined} latest */
export function showDay(latest) {
  today = latest === undefined ? "" : formatDay(latest);
  showInField(setting("day") || today, today);
}

/** @param {Scene} scene */
export const loadLargestRows = (scene) => readRows(urlOf("top", listing(scene, LARGEST_ROWS)));

/**
 * @param {Scene} scene
 * @param {Row[]} largestRows
 */
export function showToolbar({ privacy, view, columns, filters }, largestRows) {
  showLinks(
    byId("views"),
    viewsOf(privacy).map((each) => ({
      id: idOfView(each),
      target: () => linkTo({ view: each === privacy ? "" : idOfView(each) }),
      current: each === view,
      content: [nameOfView(each, privacy)],
    })),
  );
  const searched = [subjectOf(view), ...groupsAmong(columns)];
  inputById("search").placeholder = `Search by ${searched.join(", ")}`;
  keep(
    byId("filters"),
    view.key.slice(1).map((id) => ({ id })),
    ({ id }) => el("select", { ariaLabel: id }),
    (select, { id }) => {
      updateFilter(select, id, largestRows, filters.get(id) ?? "");
      // The chosen track stays, and moves to the chosen region.
      select.onchange = () =>
        location.assign(
          linkTo({
            ...withChosenFilter(id, select.value),
            ...(select.value && setting(CHOSEN + id) && { [CHOSEN + id]: select.value }),
          }),
        );
    },
  );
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

// What the operator's catalogue says of a track comes with its rows: title, artist, album and label.
import { FILTER, linkTo } from "./address.js";
import { forgetAnswers, readFresh, urlOf } from "./api.js";
import { byId, el, showLinks } from "./dom.js";

const GROUPS = ["artist", "album", "label"];

/** @type {string | null | undefined} */
let lastStored;

/**
 * The catalogue's columns that rows of this view have. Unlike a release, it can be replaced at any time.
 * @param {View} view
 * @returns {Promise<string[]>}
 */
export async function loadColumns(view) {
  const { field, columns, stored } = await readFresh(urlOf("catalogue"));
  if (lastStored !== undefined && stored !== lastStored) forgetAnswers();
  lastStored = stored;
  return field === view.key[0] ? columns.filter((/** @type {string} */ name) => !view.key.includes(name)) : [];
}

/** @param {string[]} columns */
export const groupsAmong = (columns) => GROUPS.filter((name) => columns.includes(name));

/**
 * @param {Scene} scene
 * @param {Row | undefined} row
 * @param {string} column
 */
export const detailOf = ({ columns }, row, column) => (columns.includes(column) ? String(row?.[column] ?? "") : "");

/**
 * @param {Scene} scene
 * @param {Row | undefined} row
 * @param {string[]} wanted
 */
export const detailsOf = (scene, row, wanted) =>
  wanted
    .filter((column) => detailOf(scene, row, column))
    .map((column) => el("bdi", { title: column }, detailOf(scene, row, column)));

/**
 * The choice of grouping, and a way out of each artist, album or label that the rows are narrowed to.
 * @param {Scene} scene
 */
export function showGroups({ columns, group, filters, view }) {
  const groups = groupsAmong(columns);
  byId("groups").hidden = groups.length === 0;
  showLinks(
    byId("groups"),
    ["", ...groups].map((name) => ({
      id: name,
      href: linkTo({ by: name }),
      current: name === (group ?? ""),
      content: [`By ${name || view.key[0]}`],
    })),
  );
  const narrowed = groups.filter((name) => filters.has(name));
  byId("narrowed").hidden = narrowed.length === 0;
  showLinks(
    byId("narrowed"),
    narrowed.map((name) => ({
      id: name,
      href: linkTo({ [FILTER + name]: "" }),
      current: false,
      content: [`Only ${name} `, el("bdi", {}, filters.get(name)), " ✕"],
    })),
  );
}

// What the operator's catalogue says of a track comes with its rows: title, artist, album and label.
import { FILTER, linkTo, setting } from "./address.js";
import { readFresh, urlOf } from "./api.js";
import { byId, el, say, showLinks } from "./dom.js";

const GROUPS = ["artist", "album", "label"];

/**
 * Unlike a release, the catalogue can be replaced at any time.
 * @returns {Promise<Catalogue>}
 */
export async function checkCatalogue() {
  const catalogue = await readFresh(urlOf("catalogue"));
  const conditions = Object.entries(catalogue.where ?? {}).map(([name, values]) => `${name} ${values.join(" or ")}`);
  byId("scope").hidden = conditions.length === 0;
  say("scope", `Only ${conditions.join(", ")}`);
  return catalogue;
}

/**
 * The catalogue's columns that rows of this view have.
 * @param {Catalogue} catalogue
 * @param {View} view
 */
export const columnsFor = ({ field, columns }, view) =>
  field === view.key[0] ? columns.filter((name) => !view.key.includes(name)) : [];

/**
 * Narrows the page to a group. The empty name is that of the tracks that have none.
 * @param {string} column
 * @param {string | undefined} name none to widen the page again
 * @param {string} [id] tells it from another of that name
 * @returns {Record<string, string>} changes to the address
 */
export function narrowedTo(column, name, id = "") {
  const others = setting("without")
    .split(",")
    .filter((other) => other && other !== column);
  return {
    [FILTER + column]: name ?? "",
    [`${FILTER}${column}_id`]: id,
    without: [...others, ...(name === "" ? [column] : [])].join(","),
  };
}

/** @param {string[]} columns */
export const groupsAmong = (columns) => GROUPS.filter((name) => columns.includes(name));

/**
 * A group's column, and that of its ids if the catalogue has any.
 * @type {(group: string, columns: string[]) => string[]}
 */
export const withIds = (group, columns) => [group, `${group}_id`].filter((name) => columns.includes(name));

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
export function showGroups({ columns, group, filters, without, view }) {
  const groups = groupsAmong(columns);
  byId("groups").hidden = groups.length === 0;
  showLinks(
    byId("groups"),
    ["", ...groups].map((name) => ({
      id: name,
      target: () => linkTo({ by: name }),
      current: name === (group ?? ""),
      content: [`By ${name || view.key[0]}`],
    })),
  );
  const narrowed = groups.filter((name) => filters.has(name) || without.includes(name));
  byId("narrowed").hidden = narrowed.length === 0;
  showLinks(
    byId("narrowed"),
    narrowed.map((name) => ({
      id: name,
      target: () => linkTo(narrowedTo(name, undefined)),
      current: false,
      content: filters.has(name) ? [`Only ${name} `, el("bdi", {}, filters.get(name)), " ✕"] : [`No ${name} ✕`],
    })),
  );
}

// The catalogue's artists, albums and labels, listed or not. Two of one name are told apart by their ids.
import { read, request, urlOf } from "./api.js";
import { groupsAmong } from "./catalogue.js";
import { aim, byId, el, fill } from "./dom.js";
import { linkToProfile } from "./profile-address.js";

const MOST_FOUND = 8;
const MOST_CREDITS = 3;
const SEARCH_MILLIS = 60_000;

/**
 * Each that has exactly this name, and the id if there is one.
 * @type {(column: string, named: import("./profile-address.js").Named) => Promise<Name[]>}
 */
export async function namesakesOf(column, { name, id }) {
  const url = urlOf("catalogue/names", { columns: column, name, ...(id && { id }) });
  return (await read(url)).names;
}

/**
 * The best matches for typed text, in any case and with or without accents.
 * @type {(columns: string[], search: string) => Promise<Name[]>}
 */
export async function searchNames(columns, search) {
  const url = urlOf("catalogue/names", { columns: columns.join(","), search, n: MOST_FOUND });
  return (await (await request(url, {}, SEARCH_MILLIS)).json()).names;
}

/** @param {string[]} names */
const few = (names) => names.slice(0, MOST_CREDITS).join(", ") + (names.length > MOST_CREDITS ? " and others" : "");

/**
 * Whose it is, which tells it from another of the same name.
 * @param {Name} found
 */
export const creditsOf = ({ artists, labels }) => [few(artists), few(labels)].filter(Boolean).join(" · ");

/**
 * @param {Name[]} names
 * @param {(found: Name) => string} linkOf
 */
export const listOfNames = (names, linkOf) =>
  el(
    "ul",
    {},
    ...names.map((found) => {
      const hasNamesake = names.some((other) => other !== found && other.name === found.name);
      const about = [found.column, creditsOf(found), hasNamesake && found.id].filter(Boolean).join(" · ");
      return el(
        "li",
        {},
        aim(el("a", {}, el("bdi", {}, found.name), el("bdi", {}, about)), () => linkOf(found)),
      );
    }),
  );

/** @param {Name} found */
const linkToName = (found) => linkToProfile(found.column, found, []);

let searched = "";
let searchedFor = "";
let searching = Promise.resolve();

/**
 * A search of a large catalogue takes seconds, so the ranking does not wait for it.
 * One runs at a time, and those that typing has overtaken are never sent.
 * @param {Scene} scene
 */
export function showNamesFound({ search, columns, state }) {
  const question = JSON.stringify([search, columns, state]);
  if (question === searched) return;
  searched = question;
  const groups = groupsAmong(columns);
  if (search !== searchedFor || groups.length === 0) fill(byId("names-found"));
  searchedFor = search;
  if (!search || groups.length === 0) return;
  searching = searching.then(async () => {
    if (question !== searched) return;
    const content = await searchNames(groups, search).then(
      (names) => (names.length > 0 ? ["Pages in the catalogue", listOfNames(names, linkToName)] : []),
      (error) => [`The catalogue could not be searched. ${error.message}`],
    );
    if (search === searchedFor) fill(byId("names-found"), ...content);
  });
}

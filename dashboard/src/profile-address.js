// The part of the address that names a profile's subjects.
import { FILTER, linkTo, setting } from "./address.js";

export const MOST_COMPARED = 4;

/** @typedef {{name: string, id?: string | null}} Named */

/** The filters that a link to the profile brought along, and that nobody chose for the ranking. */
const addedFilters = () => setting("added").split(",").filter(Boolean);

/**
 * The changes to the address that leave a profile.
 * @returns {Record<string, string>}
 */
export const withoutProfile = () => ({
  ...{ page: "", name: "", id: "", with: "", from: "", to: "", align: "", source: "", added: "" },
  ...Object.fromEntries(addedFilters().map((field) => [FILTER + field, ""])),
});

/**
 * The changes to the address when the reader sets a filter herself.
 * @type {(field: string, value: string) => Record<string, string>}
 */
export const withChosenFilter = (field, value) => ({
  [FILTER + field]: value,
  added: addedFilters()
    .filter((other) => other !== field)
    .join(","),
});

/**
 * @param {string} kind
 * @param {Named} subject
 * @param {[string, string][]} narrowed fields and their values, beside those of the filters
 */
export const linkToProfile = (kind, { name, id }, narrowed) =>
  linkTo({
    ...withoutProfile(),
    page: kind,
    name,
    id: id ?? "",
    ...Object.fromEntries(narrowed.map(([field, value]) => [FILTER + field, value])),
    added: narrowed.flatMap(([field]) => (setting(FILTER + field) ? [] : field)).join(","),
  });

/**
 * @param {string} address
 * @returns {Named}
 */
export const ownSubject = (address) => ({ name: setting("name", address), id: setting("id", address) });

/**
 * Those that are compared with the page's own. They are one to a line, with a tab before any id, since other signs may be part
 * of a name.
 * @param {string} [address]
 * @returns {Named[]}
 */
export const comparedSubjects = (address) =>
  setting("with", address)
    .split("\n")
    .filter(Boolean)
    .slice(0, MOST_COMPARED)
    .map((line) => line.split("\t"))
    .map(([name = "", id]) => ({ name, id }));

/** @param {Named} subject */
export const lineOf = ({ name, id }) => (id ? `${name}\t${id}` : name);

/** @param {Named[]} subjects */
export const linkToComparison = (subjects) => linkTo({ with: subjects.map(lineOf).join("\n") });

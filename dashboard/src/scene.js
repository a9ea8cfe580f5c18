import { CHOSEN, FILTER, setting, valuesOf } from "./address.js";
import { ifAbsent, Problem, read, urlOf } from "./api.js";
import { columnsFor, groupsAmong, withIds } from "./catalogue.js";
import { haveSameFields, idOfView, subjectOf, viewsOf } from "./keys.js";
import { DAY, formatDay, formatMinute, isDay, parseMinute } from "./time.js";

/**
 * The latest release of the day that the address names. A day that is still to come gives its first minute.
 * A profile has days and a zone of its own, which may reach past that day.
 * @param {string} address
 * @param {number | undefined} latest
 */
export function minuteToShow(address, latest) {
  const day = setting("day", address);
  if (!day || setting("page", address)) return latest;
  if (!isDay(day)) throw new Problem(400, `There are no counts for the day ${day}.`);
  const midnight = parseMinute(day);
  return Math.max(midnight, Math.min(midnight + DAY - 1, latest ?? Infinity));
}

/**
 * The pages take a key's first field for its subject, so the one that the catalogue describes is moved there.
 * @param {number} minute
 * @param {Catalogue} catalogue
 * @returns {Promise<Privacy>}
 */
async function privacyAt(minute, { field }) {
  const privacy = await read(urlOf("privacy", { day: formatDay(minute) }));
  /** @param {View} view */
  const trackFirst = (view) =>
    field && view.key.includes(field) ? { ...view, key: [...new Set([field, ...view.key])] } : view;
  return { ...privacy, ...trackFirst(privacy), rollups: privacy.rollups.map(trackFirst) };
}

/**
 * @param {Question} question
 * @returns {Promise<Scene>}
 */
export async function loadScene(question) {
  const { address, minute, catalogue } = question;
  const [privacy, yesterday] = await Promise.all([
    privacyAt(minute, catalogue),
    privacyAt(minute - DAY, catalogue).catch(ifAbsent),
  ]);
  const view = viewsOf(privacy).find((each) => idOfView(each) === setting("view", address)) ?? privacy;
  const columns = columnsFor(catalogue, view);
  const groups = groupsAmong(columns);
  const filters = valuesOf(
    FILTER,
    [...view.key.slice(1), ...groups.flatMap((name) => withIds(name, columns))],
    address,
  );
  const chosen = valuesOf(CHOSEN, view.key, address);
  return {
    ...question,
    privacy,
    view,
    hasDayBefore: yesterday !== undefined && viewsOf(yesterday).some((each) => haveSameFields(each, view)),
    columns,
    group: groups.find((name) => name === setting("by", address)),
    filters,
    without: groups.filter((name) => setting("without", address).split(",").includes(name) && !filters.has(name)),
    search: setting("search", address).trim(),
    chosen: chosen.has(subjectOf(view)) ? chosen : undefined,
  };
}

/**
 * The options that narrow a listing, beside its filters.
 * @param {Scene} scene
 */
export const narrowing = ({ search, without }) => ({
  search,
  ...(without.length > 0 && { without: without.join(",") }),
});

/**
 * The options of a top or of risers.
 * @param {Scene} scene
 * @param {number} n
 */
export const listing = ({ minute, view }, n) => ({ minute: formatMinute(minute), key: idOfView(view), n });

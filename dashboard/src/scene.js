import { CHOSEN, FILTER, setting, valuesOf } from "./address.js";
import { read, urlOf } from "./api.js";
import { groupsAmong, loadColumns } from "./catalogue.js";
import { idOfView, viewsOf } from "./keys.js";
import { DAY, formatDay, formatMinute, parseMinute } from "./time.js";

/**
 * The last minute of the day that the address names, or else the latest.
 * @param {number | undefined} latest
 */
export function minuteToShow(latest) {
  const midnight = parseMinute(`${setting("day")}T00:00:00Z`);
  return midnight >= 0 ? Math.min(midnight + DAY - 1, latest ?? Infinity) : latest;
}

/**
 * @param {number} minute
 * @returns {Promise<Scene>}
 */
export async function loadScene(minute) {
  /** @type {Privacy} */
  const privacy = await read(urlOf("privacy", { day: formatDay(minute) }));
  const view = viewsOf(privacy).find((each) => idOfView(each) === setting("view")) ?? privacy;
  const chosen = valuesOf(CHOSEN, view.key);
  const columns = await loadColumns(view);
  return {
    minute,
    privacy,
    view,
    columns,
    group: groupsAmong(columns).find((name) => name === setting("by")),
    filters: valuesOf(FILTER, [...view.key.slice(1), ...groupsAmong(columns)]),
    search: setting("search").trim(),
    chosen: chosen.size === view.key.length ? chosen : undefined,
  };
}

/**
 * The options of a top or of risers.
 * @param {Scene} scene
 * @param {number} n
 */
export const listing = ({ minute, view }, n) => ({ minute: formatMinute(minute), key: idOfView(view), n });

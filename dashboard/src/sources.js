// Where a profile's figures come from: the sum of its tracks, or a rollup of its own, which has far less noise.
import { setting } from "./address.js";
import { haveSameFields, subjectOf, viewsOf } from "./keys.js";
import { DAY, formatDay, HOUR, startOfDay } from "./time.js";

const MINUTES_PER_RELEASE = { minutely: 1, watched: 1, hourly: HOUR, daily: DAY };
/** A page may open with a rollup of this type. One of saves, say, is only offered. */
const MAIN_TYPE = "play";

/**
 * @typedef {object} Source
 * @property {string} id
 * @property {string} label
 * @property {View} view
 * @property {string | undefined} type the only one that it counts
 * @property {number} minute its latest release
 */

/**
 * The widest key that counts the subject: worldwide if there is that rollup and no region is chosen.
 * @param {Scene} scene
 * @param {string[]} more fields that it must also have
 */
export function viewWith({ privacy, view, filters }, more) {
  const fields = [subjectOf(view), ...view.key.filter((field) => filters.has(field)), ...more];
  return viewsOf(privacy).find((each) => haveSameFields(each, { key: fields }));
}

/**
 * The rollups that a look-up of the name alone, at any minute, would pass over.
 * @param {Scene} scene
 * @param {string} kind
 * @param {string[]} narrowed the fields that the page is narrowed by
 * @returns {Source[]}
 */
const rollupsOf = ({ privacy, minute, catalogue }, kind, narrowed) =>
  privacy.rollups.flatMap((view) => {
    const { key, types, publish = "minutely" } = view;
    const fields = key
      .filter((field) => !(types && field === "type"))
      .map((one) => (one === `${kind}_id` ? kind : one));
    const fits = haveSameFields({ key: [...new Set(fields)] }, { key: [kind, ...narrowed] });
    // A label's token sees no row of a rollup that lacks the label.
    const isSeen = Object.keys(catalogue.where ?? {}).every((name) => key.includes(name));
    if (!fits || !isSeen || (!types && publish === "minutely")) return [];
    return (types ?? [undefined]).map((type) => ({
      id: `rollup.${type ?? ""}`,
      label: `${type ? `Only ${type}` : "All events"}, ${publish}`,
      view,
      type,
      minute: minute - ((minute + 1) % MINUTES_PER_RELEASE[publish]),
    }));
  });

/**
 * @param {Scene} scene
 * @param {string} kind
 * @param {string[]} narrowed
 */
export function sourcesOf(scene, kind, narrowed) {
  const view = viewWith(scene, []);
  /** @type {Source | undefined} */
  const tracks = view && { id: "tracks", label: "All events, live", view, type: undefined, minute: scene.minute };
  const all = [...rollupsOf(scene, kind, narrowed), ...(tracks ? [tracks] : [])];
  const wanted =
    all.find(({ id }) => id === setting("source", scene.address)) ??
    all.find(({ type = MAIN_TYPE }) => type === MAIN_TYPE) ??
    all[0];
  return { all, tracks, wanted };
}

/**
 * Where a zone's days end between a rollup's releases, only tracks can stand in for it, and those reach to the latest minute.
 * @param {Source} source
 * @param {{scene: Scene, zone: string}} topic
 * @returns {Source}
 */
export function inZone(source, { scene: { minute }, zone }) {
  const { view } = source;
  const fits = startOfDay(formatDay(minute), zone) % MINUTES_PER_RELEASE[view.publish ?? "minutely"] === 0;
  return fits ? source : { ...source, minute, view: { ...view, publish: "minutely" } };
}

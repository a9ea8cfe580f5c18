// A key's first field is its subject, such as the track. The others, such as the region, qualify it.
import { el } from "./dom.js";
import { isPlaceField, nameOfValue } from "./places.js";

const COLUMNS =
  /^(key_)*(count|change|(change_)?(stddev|low|high|estimate(_low|_high)?|refused_percent|saturated|incomplete)|change_since|missing_minutes|movement(_low|_high)?|moved|(period|earlier)_events|earlier_minute|keys|minute|listed|delayed(_as_of)?|unconfirmed|counted_until|(earlier_)?watched_minutes)$/;

/**
 * The pages draw every minute of a day, which hourly and daily rollups and the watch list do not have.
 * @param {Privacy} privacy
 */
export const viewsOf = (privacy) => [
  privacy,
  ...privacy.rollups.filter(({ publish = "minutely" }) => publish === "minutely"),
];

/** @param {View} view */
export const idOfView = (view) => view.key.join(",");

/** @type {(one: Pick<View, "key">, other: Pick<View, "key">) => boolean} */
export const haveSameFields = (one, other) =>
  one.key.length === other.key.length && one.key.every((field) => other.key.includes(field));

/** @param {Key} key */
export const idOfKey = (key) => JSON.stringify([...key]);

/** @param {View} view */
export const subjectOf = (view) => view.key[0] ?? "";

/**
 * @param {Key} key
 * @param {View} view
 */
export const isWhole = (key, view) => key.size === view.key.length;

/**
 * @param {Row} row
 * @param {string} field
 */
export const valueOf = (row, field) => String(row[COLUMNS.test(field) ? `key_${field}` : field]);

/**
 * @param {Row} row
 * @param {View} view
 * @returns {Key}
 */
export const keyOf = (row, view) => new Map(view.key.map((field) => [field, valueOf(row, field)]));

/**
 * @param {View} view
 * @param {Privacy} privacy
 */
export function nameOfView(view, privacy) {
  const [subject, ...others] = view.key;
  if (subject !== subjectOf(privacy)) return `Each ${view.key.join(" and ")}`;
  if (others.length > 0) return `By ${others.join(" and ")}`;
  return privacy.key.slice(1).some(isPlaceField) ? "Worldwide" : `Each ${subject}`;
}

/**
 * A node for each value, isolated so that right-to-left text cannot reorder its neighbours.
 * @param {Key} key
 * @param {string} [title] stands for the subject
 */
export const labelsOf = (key, title) =>
  [...key].map(([field, value], place) =>
    el("bdi", { title: `${field}: ${value}` }, (place === 0 && title) || nameOfValue(field, value)),
  );

/** @param {View} view */
export function whatIsCounted({ key, caps }) {
  if (caps.per_key === 1) return `Counts listeners, each once a day for a ${key.join(" and ")}.`;
  return key.includes("type")
    ? "Counts events of each type."
    : "Counts events of every type that was sent, such as plays, skips and saves.";
}

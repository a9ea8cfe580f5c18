// All that the page shows follows from its address. The state is in the fragment, which no proxy logs.
import { byId, showLinks } from "./dom.js";

export const FILTER = "only.";
export const CHOSEN = "key.";

/** @param {string} address a fragment */
const parameters = (address) => new URLSearchParams(address.slice(1));

/**
 * @param {string} name
 * @param {string} address
 */
export const setting = (name, address = location.hash) => parameters(address).get(name) ?? "";

/**
 * Those of the fields that the address gives a value.
 * @param {string} prefix
 * @param {string[]} fields
 * @param {string} address
 * @returns {Key}
 */
export const valuesOf = (prefix, fields, address) =>
  new Map(
    fields.flatMap((field) => {
      const value = setting(prefix + field, address);
      return value ? [[field, value]] : [];
    }),
  );

/**
 * This address with some settings changed. An empty value removes one.
 * @param {Record<string, string>} changes
 * @param {Key} [chosen] replaces the chosen key
 */
export function linkTo(changes, chosen) {
  const next = new URLSearchParams(
    [...parameters(location.hash)].filter(([name]) => !(chosen && name.startsWith(CHOSEN))),
  );
  chosen?.forEach((value, field) => next.set(CHOSEN + field, value));
  for (const [name, value] of Object.entries(changes)) {
    if (value) next.set(name, value);
    else next.delete(name);
  }
  return `#${next}`;
}

/**
 * One setting with a few values, of which the empty one is the default.
 * @template {{value: string, label: string}} Option
 * @param {string} name
 * @param {string} containerId
 * @param {Option[]} options
 */
export function choice(name, containerId, options) {
  /** @param {Scene} scene */
  const current = ({ address }) =>
    /** @type {Option} */ (
      options.find(({ value }) => value === setting(name, address)) ?? options.find(({ value }) => !value)
    );
  /** @param {Scene} scene */
  const show = (scene) =>
    showLinks(
      byId(containerId),
      options.map((option) => ({
        id: option.value,
        target: () => linkTo({ [name]: option.value }),
        current: option === current(scene),
        content: [option.label],
      })),
    );
  return { current, show };
}

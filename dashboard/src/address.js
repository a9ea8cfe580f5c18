// All that the page shows follows from its address. The state is in the fragment, which no proxy logs.
import { byId, showLinks } from "./dom.js";

export const FILTER = "only.";
export const CHOSEN = "key.";

const parameters = () => new URLSearchParams(location.hash.slice(1));

/** @param {string} name */
export const setting = (name) => parameters().get(name) ?? "";

/**
 * Those of the fields that the address gives a value.
 * @param {string} prefix
 * @param {string[]} fields
 * @returns {Key}
 */
export const valuesOf = (prefix, fields) =>
  new Map(fields.filter((field) => setting(prefix + field)).map((field) => [field, setting(prefix + field)]));

/**
 * This address with some settings changed. An empty value removes one.
 * @param {Record<string, string>} changes
 * @param {Key} [chosen] replaces the chosen key
 */
export function linkTo(changes, chosen) {
  const next = new URLSearchParams([...parameters()].filter(([name]) => !(chosen && name.startsWith(CHOSEN))));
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
  const current = () =>
    /** @type {Option} */ (options.find(({ value }) => value === setting(name)) ?? options.find(({ value }) => !value));
  const show = () =>
    showLinks(
      byId(containerId),
      options.map((option) => ({
        id: option.value,
        href: linkTo({ [name]: option.value }),
        current: option === current(),
        content: [option.label],
      })),
    );
  return { current, show };
}

/** @typedef {Node | string | false | undefined} Child */

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} id */
export const inputById = (id) => /** @type {HTMLInputElement} */ (byId(id));

/** These turn text around, and can reach out of the element that isolates a name. */
export const DIRECTION_CONTROLS = /[\u202a-\u202e\u2066-\u2069]/g;

/** @param {string} text */
const steady = (text) => text.replace(DIRECTION_CONTROLS, "");

/**
 * Replaces an element's content. Strings become text, never markup.
 * @param {Element} parent
 * @param {Child[]} children
 */
export function fill(parent, ...children) {
  const present = children.filter((child) => child !== false && child !== undefined);
  parent.replaceChildren(...present.map((child) => (typeof child === "string" ? steady(child) : child)));
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Child[]} children
 */
export function el(tag, properties, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, properties);
  fill(element, ...children);
  return element;
}

/**
 * Sets a live region's text, so that screen readers hear it once.
 * @param {string} id
 * @param {string} text
 */
export function say(id, text) {
  if (byId(id).textContent !== steady(text)) fill(byId(id), text);
}

/** @type {WeakMap<Element, Map<string, HTMLElement>>} */
const keptChildren = new WeakMap();

/**
 * Gives an element a child for each item. A child whose id was there before is kept, so that a new release takes away
 * neither the focus nor a click that has begun.
 * @template {{id: string}} Item
 * @template {HTMLElement} Made
 * @param {Element} parent
 * @param {Item[]} items
 * @param {(item: Item) => Made} create
 * @param {(child: Made, item: Item) => void} [update]
 */
export function keep(parent, items, create, update) {
  const focused = document.activeElement;
  const focusedPlace = [...parent.children].findIndex((child) => child.contains(focused));
  const before = keptChildren.get(parent);
  const now = new Map();
  items.forEach((item, place) => {
    const child = /** @type {Made} */ (before?.get(item.id) ?? create(item));
    update?.(child, item);
    now.set(item.id, child);
    if (parent.children[place] !== child) parent.insertBefore(child, parent.children[place] ?? null);
  });
  [...parent.children].slice(items.length).forEach((child) => child.remove());
  keptChildren.set(parent, now);
  if (focusedPlace >= 0 && focused !== document.activeElement) {
    // A child that is gone hands the focus to the one in its place.
    const heir = parent.children[Math.min(focusedPlace, items.length - 1)];
    const target = focused?.isConnected ? focused : (heir?.querySelector("a") ?? heir);
    if (target instanceof HTMLElement) target.focus({ preventScroll: true });
  }
}

/**
 * A link changes a part of the address, and the rest may have changed since it was drawn. So it is aimed again when used.
 * @param {HTMLAnchorElement} link
 * @param {() => string} target
 */
export function aim(link, target) {
  const update = () => void (link.href = target());
  update();
  return Object.assign(link, { onclick: update, onpointerdown: update });
}

/**
 * @param {Element} parent a list, or any other container
 * @param {{id: string, target: () => string, current: boolean, content: Child[]}[]} links
 */
export function showLinks(parent, links) {
  keep(
    parent,
    links,
    () => (parent instanceof HTMLOListElement ? el("li", {}, el("a", {})) : el("a", {})),
    (child, { target, current, content }) => {
      const link = aim(child.querySelector("a") ?? /** @type {HTMLAnchorElement} */ (child), target);
      link.ariaCurrent = String(current);
      fill(link, ...content);
    },
  );
}

/** @param {number} share of the full width */
export function bar(share) {
  const element = el("span", { className: "bar" });
  element.style.setProperty("--share", String(Math.max(0, share) || 0));
  return element;
}

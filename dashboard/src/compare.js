// The form that adds another subject to a profile.
import { aim, byId, el, fill, inputById, say } from "./dom.js";
import { subjectOf } from "./keys.js";
import { choicesOf } from "./lookup.js";
import { listOfNames, searchNames } from "./names.js";
import { notFound, readsAsNoise } from "./profile.js";
import { linkToComparison, MOST_COMPARED } from "./profile-address.js";
import { viewWith } from "./sources.js";
import { areSameName, keysMeant } from "./spelling.js";

/** @typedef {import("./profile.js").Profile} Profile */

/** The address that the note beside the form is about. A new release leaves the note as it is. */
let noteAddress = "";

/** @typedef {(named: import("./profile-address.js").Named) => string} LinkWith */
/** @typedef {{link: string} | {note: import("./dom.js").Child[]}} Outcome */

/**
 * Any text is a track's id, and reads as noise if nobody played it. So a title is first turned into its id.
 * @type {(profile: Profile, text: string, linkWith: LinkWith, largestRows: Row[]) => Promise<Outcome>}
 */
async function findTrack({ scene, kind, narrowed }, text, linkWith, largestRows) {
  const typed = new Map([[kind, text], ...Object.entries(narrowed)]);
  const view = viewWith(scene, []);
  if (!view) return { link: linkWith({ name: text }) };
  const { candidates, certain } = await keysMeant({ ...scene, view }, largestRows, typed);
  /** @param {Key} key */
  const linkOf = (key) => linkWith({ name: String(key.get(kind)) });
  const [first] = candidates;
  if (!first?.row) {
    const asTyped = aim(el("a", {}, "Compare it as typed"), () => linkOf(typed));
    return { note: [`${notFound(kind, text)} `, !scene.catalogue.where && asTyped] };
  }
  return certain
    ? { link: linkOf(first.key) }
    : { note: [`Which ${kind} do you mean?`, choicesOf(scene, candidates, linkOf)] };
}

/** @type {(profile: Profile, text: string, linkWith: LinkWith) => Promise<Outcome>} */
async function findGroup({ kind }, text, linkWith) {
  const found = await searchNames([kind], text);
  const exact = found.filter(({ name }) => name === text);
  const [only, ...others] = exact.length > 0 ? exact : found.filter(({ name }) => areSameName(name, text));
  if (only && others.length === 0) return { link: linkWith(only) };
  return {
    note: found.length > 0 ? [`Which ${kind} do you mean?`, listOfNames(found, linkWith)] : [notFound(kind, text)],
  };
}

/**
 * Text that leads to no one subject stays in its field, to be corrected.
 * @param {Profile} profile
 * @param {Row[]} largestRows
 */
async function compare(profile, largestRows) {
  const input = inputById("profile-other");
  const find = profile.kind === subjectOf(profile.scene.view) ? findTrack : findGroup;
  const address = location.hash;
  const outcome = await find(
    profile,
    input.value.trim(),
    (named) => linkToComparison([...profile.subjects.slice(1), named]),
    largestRows,
  );
  if (address !== location.hash) return;
  if ("note" in outcome) return fill(byId("compare-note"), ...outcome.note);
  say("compare-note", "");
  location.assign(outcome.link);
  input.value = "";
}

/**
 * @param {Profile} profile
 * @param {Row[]} largestRows
 */
export function showCompare(profile, largestRows) {
  const { scene, kind, subjects, absent } = profile;
  const unknown = subjects.slice(1).filter((one) => one.unknown);
  const notes = [...absent.map((name) => notFound(kind, name)), ...unknown.map(({ name }) => readsAsNoise(name))];
  if (noteAddress !== scene.address) say("compare-note", notes.join(" "));
  noteAddress = scene.address;
  byId("profile-compare").onsubmit = (event) => {
    event.preventDefault();
    compare(profile, largestRows).catch((error) => say("compare-note", `Nothing was added. ${error.message}`));
  };
  byId("profile-compare").hidden = subjects.length > MOST_COMPARED;
  inputById("profile-other").placeholder = `Another ${kind}`;
  if (inputById("profile-other") !== document.activeElement) {
    const others = new Map(
      largestRows.flatMap((row) =>
        String(row[kind] ?? "")
          .split("; ")
          .map((name) => [name, row]),
      ),
    );
    const isTitled = !["artist", "album", "label"].includes(kind);
    fill(
      byId("profile-others"),
      ...[...others].map(([value, row]) => el("option", { value, label: String((isTitled && row.title) || value) })),
    );
  }
}

// The form that adds another subject to a profile.
import { linkTo } from "./address.js";
import { byId, el, fill, inputById, say } from "./dom.js";
import { subjectOf } from "./keys.js";
import { choicesOf } from "./lookup.js";
import { MOST_COMPARED, notFound } from "./profile.js";
import { viewWith } from "./sources.js";
import { keysMeant } from "./spelling.js";

/** @typedef {import("./profile.js").Profile} Profile */

/** The address that the note beside the form is about. A new release leaves the note as it is. */
let noteAddress = "";

/**
 * Any text is a track's id, and reads as noise if nobody played it. So a title is first turned into its id.
 * @param {Profile} profile
 * @param {Row[]} largestRows
 */
async function compare({ scene, kind, narrowed, subjects }, largestRows) {
  const input = inputById("profile-other");
  const text = input.value.trim();
  /** @param {Key} key */
  const linkWith = (key) => linkTo({ with: [...subjects.slice(1).map(({ name }) => name), key.get(kind)].join("\n") });
  const typed = new Map([[kind, text], ...Object.entries(narrowed)]);
  const view = kind === subjectOf(scene.view) && viewWith(scene, []);
  const address = location.hash;
  const { candidates, certain } = view
    ? await keysMeant({ ...scene, view }, largestRows, typed)
    : { candidates: [{ key: typed, row: undefined }], certain: true };
  if (address !== location.hash) return;
  const key = candidates[0]?.key;
  if (!key) return say("compare-note", notFound(kind, text));
  if (!certain) return fill(byId("compare-note"), `Which ${kind} do you mean?`, choicesOf(scene, candidates, linkWith));
  location.assign(linkWith(key));
  input.value = "";
}

/**
 * @param {Profile} profile
 * @param {Row[]} largestRows
 */
export function showCompare(profile, largestRows) {
  const { scene, kind, subjects, absent } = profile;
  if (noteAddress !== scene.address) say("compare-note", absent.map((name) => notFound(kind, name)).join(" "));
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

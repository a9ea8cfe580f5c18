// The page of a track, album, artist or label: its events over any days, by region and by type, and beside others.
import { setting } from "./address.js";
import { Problem, readRows, refusalOf, urlOf } from "./api.js";
import { groupsAmong } from "./catalogue.js";
import { subjectOf } from "./keys.js";
import { creditsOf, namesakesOf } from "./names.js";
import { comparedSubjects, lineOf, ownSubject } from "./profile-address.js";
import { daysOf, loadFigures } from "./profile-figures.js";
import { inZone, sourcesOf } from "./sources.js";
import { formatMinute, localDay, parseMinute, startOfDay } from "./time.js";

/** @typedef {import("./profile-address.js").Named} Named */

/**
 * @typedef {object} Subject
 * @property {string} name
 * @property {string | null} id only where another has its name
 * @property {Record<string, string>} key what a look-up names it by
 * @property {string} title
 * @property {string} credits its artists and labels
 * @property {boolean} unknown whether it is a track that the catalogue lacks and that is not listed
 * @property {string | undefined} released its date, if the catalogue has a full one
 * @property {number | undefined} releasedAt its minute, if the catalogue has a time
 * @property {number} start that minute, or else the date's first, or else infinity
 */

/**
 * @typedef {object} Topic
 * @property {Scene} scene
 * @property {string} kind
 * @property {string} zone
 * @property {Record<string, string>} narrowed
 * @property {Subject[]} subjects the page's own comes first
 */

/**
 * The local date, and any time, that most tracks have, so that an earlier single does not date an album.
 * @param {Row[]} rows one for each value of `released`
 * @param {string} timeZone
 */
function releaseOf(rows, timeZone) {
  const [released] = rows
    .map((row) => ({ text: String(row.released), tracks: Number(row.keys ?? 1) }))
    .filter(({ text }) => /^\d{4}-\d\d-\d\d(T[\d:]+Z)?$/.test(text))
    .sort((one, other) => other.tracks - one.tracks || one.text.localeCompare(other.text))
    .map(({ text }) => text);
  return released?.includes("T")
    ? { released: localDay(parseMinute(released), timeZone), releasedAt: parseMinute(released) }
    : { released, releasedAt: undefined };
}

/**
 * The field or column whose page the address asks for, if any.
 * @param {Scene} scene
 */
export const kindOfProfile = ({ address, view, columns }) =>
  [subjectOf(view), ...groupsAmong(columns)].find(
    (kind) => kind === setting("page", address) && setting("name", address),
  );

/** @type {(kind: string, name: string) => string} */
export const notFound = (kind, name) => `There is no ${kind} "${name}" among those that you can see.`;

/** @param {string} name */
export const readsAsNoise = (name) =>
  `"${name}" is neither listed today nor in the catalogue. A misspelt id, or a title in its place, reads as noise.`;

/**
 * An artist, album or label. A link without an id may mean several, whose figures must not be added up.
 * @param {Scene} scene
 * @param {string} kind
 * @param {Named} named
 */
export const meaningsOf = async (scene, kind, named) =>
  kind === subjectOf(scene.view) ? [] : namesakesOf(kind, named);

/**
 * @param {Omit<Topic, "subjects">} topic
 * @param {Named} named
 * @param {boolean} hasTracks whether a key counts its tracks, whose rows have what the catalogue says
 * @returns {Promise<Subject[]>} none unless the node knows exactly one by that name
 */
async function describe({ scene, kind, zone, narrowed }, named, hasTracks) {
  const { minute, view, columns } = scene;
  const { name } = named;
  const isTrack = kind === subjectOf(view);
  const [found, ...others] = await meaningsOf(scene, kind, named);
  // Without tracks, a rollup may still have the days of a name that has left the catalogue.
  if (others.length > 0 || (!found && !isTrack && hasTracks)) return [];
  const id = found?.id ?? null;
  const key = { [kind]: name, ...(id && { [`${kind}_id`]: id }) };
  const byDate = !isTrack && { group_by: ["released"] };
  const question = { minute: formatMinute(minute), keys: [{ ...key, ...narrowed }], ...byDate };
  const isDated = isTrack || (kind === "album" && columns.includes("released"));
  try {
    const rows = hasTracks && isDated ? await readRows(urlOf("counts"), question) : [];
    const release = releaseOf(rows, zone);
    const unknown = isTrack && rows.some((row) => !row.listed && columns.every((column) => !row[column]));
    const start = release.releasedAt ?? (release.released ? startOfDay(release.released, zone) : Infinity);
    const title = String((isTrack && rows[0]?.title) || name);
    const credits = found ? creditsOf(found) : String((columns.includes("artist") && rows[0]?.artist) || "");
    return [{ name, id, key, title, credits, unknown, start, ...release }];
  } catch (error) {
    if (error instanceof Problem && error.status === 404) return [];
    throw error;
  }
}

/**
 * Those with one title get their credits beside it or, if those are alike too, their ids.
 * @param {Subject[]} subjects
 */
const toldApart = (subjects) =>
  subjects.map((one) => {
    const alike = subjects.filter((other) => other !== one && other.title === one.title);
    const credits = alike.every((other) => other.credits !== one.credits) && one.credits;
    return alike.length > 0 ? { ...one, title: `${one.title} (${credits || (one.id ?? one.name)})` } : one;
  });

/** @param {string} zone */
function requireZone(zone) {
  try {
    localDay(0, zone);
  } catch {
    throw new Problem(400, `There is no time zone ${zone}.`);
  }
}

/**
 * Days that the node refuses leave the page's controls in place, so that they can be corrected.
 * @param {Topic} topic
 * @param {import("./sources.js").Source} source
 */
const attempt = (topic, source) =>
  loadFigures(topic, source).then(
    (figures) => ({ source, figures, refusal: "" }),
    (error) => ({ source, figures: undefined, refusal: refusalOf(error) }),
  );

/**
 * @param {Scene} scene
 * @param {string} kind
 */
export async function loadProfile(scene, kind) {
  const { address, view, filters } = scene;
  const narrowed = Object.fromEntries([...filters].filter(([field]) => view.key.includes(field)));
  const { all: sources, tracks, wanted } = sourcesOf(scene, kind, Object.keys(narrowed));
  if (!wanted) return undefined;
  const about = { scene, kind, narrowed, zone: setting("zone", address) || "UTC" };
  requireZone(about.zone);
  const own = ownSubject(address);
  const asked = [own, ...comparedSubjects(address)];
  const described = await Promise.all(asked.map((named) => describe(about, named, Boolean(tracks))));
  if (!described[0]?.length) throw new Problem(404, notFound(kind, own.name));
  const absent = asked.filter((_, place) => !described[place]?.length).map(({ name }) => name);
  const subjects = toldApart([...new Map(described.flat().map((one) => [lineOf(one), one])).values()]);

  const topic = { ...about, subjects };
  const source = inZone(wanted, topic);
  const first = await attempt(topic, source);
  const standIn = wanted !== tracks && typeof first.figures?.subjects[0]?.total?.change !== "number" && tracks;
  const read = standIn ? await attempt(topic, standIn) : first;
  const rollupRefusal =
    source !== wanted
      ? `That is published ${wanted.view.publish} by UTC, so it has no days of this zone.`
      : standIn && (first.refusal || "It has no count of these days that you can see.");
  const localToday = localDay(scene.minute, about.zone);
  return { ...topic, ...read, ...daysOf(topic, read.source), localToday, sources, absent, rollupRefusal };
}

/** @typedef {NonNullable<Awaited<ReturnType<typeof loadProfile>>>} Profile */

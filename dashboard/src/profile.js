// The page of a track, album, artist or label: its events over any days, by region and by type, and beside others.
import { FILTER, linkTo, setting } from "./address.js";
import { Problem, readRows, refusalOf, urlOf } from "./api.js";
import { groupsAmong } from "./catalogue.js";
import { subjectOf } from "./keys.js";
import { daysOf, loadFigures } from "./profile-figures.js";
import { inZone, sourcesOf } from "./sources.js";
import { formatMinute, parseMinute, startOfDay } from "./time.js";

export const MOST_COMPARED = 4;
/** These changes to the address leave a profile. */
export const NO_PROFILE = { page: "", name: "", with: "", from: "", to: "", align: "", source: "" };

/**
 * @typedef {object} Subject
 * @property {string} name
 * @property {string} title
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
    ? { released: new Date(released).toLocaleDateString("sv", { timeZone }), releasedAt: parseMinute(released) }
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

/**
 * @param {string} kind
 * @param {string} name
 * @param {[string, string][]} narrowed fields and their values, beside those of the filters
 */
export const linkToProfile = (kind, name, narrowed) =>
  linkTo({
    ...NO_PROFILE,
    page: kind,
    name,
    ...Object.fromEntries(narrowed.map(([field, value]) => [FILTER + field, value])),
  });

/**
 * The names that are compared with the page's own. They are one to a line, since any other sign may be part of a name.
 * @param {string} [address]
 */
export const comparedNames = (address) => setting("with", address).split("\n").filter(Boolean).slice(0, MOST_COMPARED);

/** @type {(kind: string, name: string) => string} */
export const notFound = (kind, name) =>
  `There is no ${kind} "${name}" among those that you can see. Names must match exactly.`;

/**
 * Such a label exists, and its own rollup may have its figures.
 * @param {unknown} error
 * @returns {Row[]}
 */
function ifTooManyTracks(error) {
  if (error instanceof Problem && error.status === 413) return [];
  throw error;
}

/**
 * @param {Omit<Topic, "subjects">} topic
 * @param {string} name
 * @param {boolean} hasTracks whether a key counts its tracks, whose rows have what the catalogue says
 * @returns {Promise<Subject[]>} none if the node knows no such name
 */
async function describe({ scene: { minute, view, columns }, kind, zone, narrowed }, name, hasTracks) {
  const isTrack = kind === subjectOf(view);
  const byDate = !isTrack && { group_by: columns.filter((column) => column === "released") };
  // The node knows the zones, and refuses one that does not exist.
  const question = { minute: formatMinute(minute), zone, keys: [{ [kind]: name, ...narrowed }], ...byDate };
  try {
    const rows = hasTracks ? await readRows(urlOf("counts"), question).catch(ifTooManyTracks) : [];
    const release = releaseOf(isTrack || kind === "album" ? rows : [], zone);
    const unknown = isTrack && rows.some((row) => !row.listed && columns.every((column) => !row[column]));
    const start = release.releasedAt ?? (release.released ? startOfDay(release.released, zone) : Infinity);
    return [{ name, title: String((isTrack && rows[0]?.title) || name), unknown, start, ...release }];
  } catch (error) {
    if (error instanceof Problem && error.status === 404) return [];
    throw error;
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
  const own = setting("name", address);
  const names = [...new Set([own, ...comparedNames(address)])];
  const subjects = (await Promise.all(names.map((name) => describe(about, name, Boolean(tracks))))).flat();
  const absent = names.filter((name) => !subjects.some((one) => one.name === name));
  if (absent.includes(own)) throw new Problem(404, notFound(kind, own));

  const topic = { ...about, subjects };
  const first = await attempt(topic, inZone(wanted, topic));
  const standIn = wanted !== tracks && typeof first.figures?.subjects[0]?.total?.change !== "number" && tracks;
  const read = standIn ? await attempt(topic, standIn) : first;
  const rollupRefusal = standIn ? first.refusal || "It has no count of these days that you can see." : "";
  return { ...topic, ...read, ...daysOf(topic, read.source), sources, absent, rollupRefusal };
}

/** @typedef {NonNullable<Awaited<ReturnType<typeof loadProfile>>>} Profile */

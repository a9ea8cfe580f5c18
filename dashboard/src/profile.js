// The page of a track, album, artist or label: its events over any days, by region and by type, and beside others.
import { linkTo, setting } from "./address.js";
import { answerOf } from "./answers.js";
import { ifAbsent, Problem, readRows, urlOf } from "./api.js";
import { groupsAmong } from "./catalogue.js";
import { inUnitOf } from "./figures.js";
import { subjectOf, viewsOf } from "./keys.js";
import { DAY, formatDay, formatMinute, parseMinute, startOfDay } from "./time.js";

const USUAL_DAYS = 7;
/** A release's page starts at the release for so long. */
const NEW_FOR_DAYS = 56;
const MOST_DAYS_BY_HOUR = 3;
export const MOST_COMPARED = 4;

/**
 * @typedef {object} Subject
 * @property {string} name
 * @property {string} title
 * @property {boolean} unknown whether it is a track that the catalogue lacks and that is not listed
 * @property {string | undefined} released its date, if the catalogue has a full one
 * @property {number | undefined} releasedAt its minute, if the catalogue has a time
 * @property {string} from
 * @property {Row | undefined} total none if its days are still to come
 * @property {Row[]} periods
 */

/** @type {(day: string, days: number) => string} */
const daysAfter = (day, days) => formatDay(parseMinute(day) + days * DAY);

/** @type {(from: string, to: string) => number} */
const daysFrom = (from, to) => (parseMinute(to) - parseMinute(from)) / DAY + 1;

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

/** @type {(kind: string, name: string) => string} */
export const linkToProfile = (kind, name) => linkTo({ page: kind, name, with: "", from: "", to: "", align: "" });

/**
 * The names that are compared with the page's own. They are one to a line, since any other sign may be part of a name.
 * @param {string} [address]
 */
export const comparedNames = (address) => setting("with", address).split("\n").filter(Boolean).slice(0, MOST_COMPARED);

/**
 * The widest key that counts the subject: worldwide if there is that rollup and no region is chosen.
 * @param {Scene} scene
 * @param {string[]} more fields that it must also have
 */
function viewWith({ privacy, view, filters }, more) {
  const fields = [subjectOf(view), ...view.key.filter((field) => filters.has(field)), ...more];
  return viewsOf(privacy).find(({ key }) => key.length === fields.length && fields.every((one) => key.includes(one)));
}

/**
 * @param {Scene} scene
 * @param {string} kind
 */
export async function loadProfile(scene, kind) {
  const { address, minute, view, filters, columns } = scene;
  const whole = viewWith(scene, []);
  if (!whole) return undefined;
  const zone = setting("zone", address) || "UTC";
  const latest = formatMinute(minute);
  const narrowed = Object.fromEntries([...filters].filter(([field]) => view.key.includes(field)));
  /** @param {string} name */
  const keysOf = (name) => [{ [kind]: name, ...narrowed }];

  const names = [...new Set([setting("name", address), ...comparedNames(address)])];
  const isTrack = kind === subjectOf(view);
  const described = await Promise.all(
    names.map(async (name) => {
      const byDate = !isTrack && { group_by: columns.filter((column) => column === "released") };
      // The node knows the zones, and refuses one that does not exist.
      const rows = await readRows(urlOf("counts"), { minute: latest, zone, keys: keysOf(name), ...byDate });
      const release = releaseOf(isTrack || kind === "album" ? rows : [], zone);
      const unknown = isTrack && !rows[0]?.listed && columns.every((column) => !rows[0]?.[column]);
      const start = release.releasedAt ?? (release.released ? startOfDay(release.released, zone) : Infinity);
      return { name, title: String((isTrack && rows[0]?.title) || name), unknown, start, ...release };
    }),
  );

  const today = new Date(latest).toLocaleDateString("sv", { timeZone: zone });
  const to = [setting("to", address) || today, today].sort()[0] ?? today;
  const released = described[0]?.released;
  const isNew = released && released <= to && daysFrom(released, to) <= NEW_FOR_DAYS;
  const from = setting("from", address) || (isNew ? released : daysAfter(to, 1 - USUAL_DAYS));
  const days = daysFrom(from, to);
  if (!(days >= 1)) throw new Problem(400, "The first day must be a date that is not after the last.");
  const canAlign = described.length > 1 && described.every((one) => one.start <= minute);
  const aligned = canAlign && setting("align", address) === "release";

  /**
   * @param {string} first
   * @returns {{minute: string, since: string, zone: string}} the options of a look-up of so many days from this one
   */
  function daysAt(first) {
    const last = daysAfter(first, days - 1);
    return { minute: last < today ? last : latest, since: first, zone };
  }
  // Aligned totals stand side by side, so each covers only as long as the newest has been out.
  const sharedMinutes = Math.min(days * DAY, ...described.map(({ start }) => minute + 1 - start));
  /** @param {number} start */
  const spanOfTotal = (start) =>
    aligned ? { minute: formatMinute(start + sharedMinutes - 1), since: `${sharedMinutes}m`, zone } : daysAt(from);
  // A young cluster has fewer days than were asked for.
  const own = { ...daysAt(from), keys: keysOf(names[0] ?? ""), group_by: [] };
  const [covered] = aligned
    ? []
    : await readRows(urlOf("counts"), own)
        .catch(ifAbsent)
        .then((rows) => rows ?? []);
  const hourly = days - (covered?.missing_minutes ?? 0) / DAY <= MOST_DAYS_BY_HOUR;
  /** @type {Subject[]} */
  const subjects = await Promise.all(
    described.map(async (one) => {
      const first = (aligned && one.released) || from;
      const start = aligned && hourly ? one.releasedAt : undefined;
      const last = start ? formatMinute(Math.min(minute, start + days * DAY - 1)) : daysAt(first).minute;
      const sum = { keys: keysOf(one.name), group_by: [] };
      const [totals, periods] = await Promise.all([
        readRows(urlOf("counts"), { ...spanOfTotal(one.start), ...sum }).catch(ifUnpublished),
        readRows(urlOf("series"), {
          from: start ? formatMinute(start) : first,
          to: last,
          zone,
          per: hourly ? "1h" : "1d",
          ...sum,
        }).catch(ifUnpublished),
      ]);
      return {
        ...one,
        from: first,
        total: totals.map(inUnitOf(whole))[0],
        periods: periods.map(inUnitOf(whole)),
      };
    }),
  );

  const qualifiers = [...new Set(viewsOf(scene.privacy).flatMap(({ key }) => key.slice(1)))];
  const breakdowns = await Promise.all(
    qualifiers.flatMap((field) => {
      const parts = columns.includes(field) ? undefined : viewWith(scene, [field]);
      const question = {
        ...spanOfTotal(described[0]?.start ?? minute),
        keys: keysOf(names[0] ?? ""),
        group_by: [field],
      };
      return parts && !(field in narrowed) ? loadBreakdown(field, parts, question) : [];
    }),
  );
  return {
    kind,
    zone,
    from,
    to,
    today,
    hourly,
    canAlign,
    aligned,
    sharedMinutes,
    subjects,
    breakdowns,
    narrowed,
    unit: whole,
  };
}

/** @typedef {NonNullable<Awaited<ReturnType<typeof loadProfile>>>} Profile */

/**
 * A release may lie before the cluster, or past its retention.
 * @param {unknown} error
 * @returns {Row[]}
 */
function ifUnpublished(error) {
  if (error instanceof Problem && [404, 410].includes(error.status)) return [];
  throw error;
}

/**
 * A breakdown reads many times the keys of its total, so it may be refused where that is not.
 * @param {string} id the field
 * @param {View} view
 * @param {object} question
 */
async function loadBreakdown(id, view, question) {
  /** @param {Row} row */
  const size = (row) => answerOf(row, "change")?.value ?? -Infinity;
  try {
    const rows = await readRows(urlOf("counts"), question);
    return { id, rows: rows.map(inUnitOf(view)).sort((one, other) => size(other) - size(one)), refusal: "" };
  } catch (error) {
    if (!(error instanceof Problem) || ![400, 404, 410, 413].includes(error.status)) throw error;
    return { id, rows: [], refusal: error.message };
  }
}

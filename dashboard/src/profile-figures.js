// Reads a profile's totals, periods and breakdowns from one source, over the days that the address asks for.
import { setting } from "./address.js";
import { answerOf } from "./answers.js";
import { ifAbsent, Problem, readRows, refusalOf, urlOf } from "./api.js";
import { viewsOf } from "./keys.js";
import { viewWith } from "./sources.js";
import { DAY, formatDay, formatMinute, isDay, localDay, parseMinute, zoneWithMidnightAt } from "./time.js";
import { loadFirstPlays } from "./watch.js";

const USUAL_DAYS = 7;
/** A release's page starts at the release for so long. */
const NEW_FOR_DAYS = 56;
const MOST_DAYS_BY_HOUR = 3;

/** @typedef {import("./profile.js").Topic} Topic */
/** @typedef {import("./profile.js").Subject} Subject */
/** @typedef {import("./sources.js").Source} Source */

/** @type {(day: string, days: number) => string} */
const daysAfter = (day, days) => formatDay(parseMinute(day) + days * DAY);

/** @type {(from: string, to: string) => number} */
const daysFrom = (from, to) => (parseMinute(to) - parseMinute(from)) / DAY + 1;

/**
 * @param {Topic} topic
 * @param {Source} source
 */
export function daysOf({ scene: { address }, zone, subjects }, { minute }) {
  const today = localDay(minute, zone);
  const last = setting("to", address) || setting("day", address) || today;
  const to = isDay(last) && last > today ? today : last;
  const released = subjects[0]?.released;
  const isNew = released && released <= to && daysFrom(released, to) <= NEW_FOR_DAYS;
  const from = setting("from", address) || (isNew ? released : daysAfter(isDay(to) ? to : today, 1 - USUAL_DAYS));
  return { from, to, today };
}

/**
 * @param {Topic} topic
 * @param {Source} source
 */
export async function loadFigures(topic, source) {
  const { scene, zone, narrowed, subjects } = topic;
  const { minute, view, type } = source;
  const { from, to, today } = daysOf(topic, source);
  if (!isDay(to)) throw new Problem(400, `The last day, ${to}, is no date.`);
  if (!isDay(from)) throw new Problem(400, `The first day, ${from}, is no date.`);
  if (from > today) throw new Problem(400, `There is no count of ${from} yet.`);
  if (from > to) throw new Problem(400, `The first day must be a date that is not after the last, ${to}.`);
  const [own] = /** @type {[Subject]} */ (subjects);
  const ongoing = to === today && view.publish !== "daily";
  const days = daysFrom(from, to);
  const canAlign = subjects.length > 1 && subjects.every((one) => one.start <= minute);
  const aligned = canAlign && setting("align", scene.address) === "release";
  const given = { ...narrowed, ...(type && { type }) };
  /** @type {(subject: Subject, groupBy?: string[]) => object} */
  const sumOf = ({ key }, groupBy = []) => ({ keys: [{ ...key, ...given }], group_by: groupBy });

  /**
   * @param {string} first
   * @returns {{minute: string, since: string, zone: string}} the options of a look-up of so many days from this one
   */
  function daysAt(first) {
    const last = daysAfter(first, days - 1);
    return { minute: last < today ? last : formatMinute(minute), since: first, zone };
  }
  /**
   * The node cuts periods from a zone's midnight, so this series is asked in the zone whose midnight is the release.
   * @param {number} release
   */
  const seriesSince = (release) => ({
    from: formatMinute(release),
    to: formatMinute(Math.min(minute, release + days * DAY - 1)),
    zone: zoneWithMidnightAt(release),
  });
  // Aligned totals stand side by side, so each covers only as long as the newest has been out.
  const sharedMinutes = Math.min(days * DAY, ...subjects.map(({ start }) => minute + 1 - start));
  /**
   * Whether a total runs from the release until now. Only counts by the minute can start at any time of day.
   * @param {Subject} subject
   */
  const isSinceRelease = ({ released, releasedAt, start }) =>
    ongoing && from === released && start <= minute && (!releasedAt || (view.publish ?? "minutely") === "minutely");
  /** @param {Subject} subject */
  const spanOfTotal = (subject) =>
    aligned
      ? { minute: formatMinute(subject.start + sharedMinutes - 1), since: `${sharedMinutes}m`, zone }
      : { ...daysAt(from), ...(isSinceRelease(subject) && { since: `${minute + 1 - subject.start}m` }) };

  const qualifiers = [...new Set(viewsOf(scene.privacy).flatMap(({ key }) => key.slice(1)))];
  const loadingBreakdowns = qualifiers.flatMap((field) => {
    const isOpen = !scene.columns.includes(field) && !(field in given);
    const parts = isOpen && viewWith(scene, type ? [field, "type"] : [field]);
    return parts ? loadBreakdown(field, { ...spanOfTotal(own), ...sumOf(own, [field]) }) : [];
  });
  async function loadCourses() {
    // A young cluster has fewer days than were asked for.
    const covered = aligned
      ? undefined
      : await readRows(urlOf("counts"), { ...daysAt(from), ...sumOf(own) }).catch(ifAbsent);
    const hourly = view.publish !== "daily" && days - (covered?.[0]?.missing_minutes ?? 0) / DAY <= MOST_DAYS_BY_HOUR;
    return { hourly, subjects: await Promise.all(subjects.map((one) => loadCourse(one, hourly))) };
  }
  /**
   * @param {Subject} one
   * @param {boolean} hourly
   */
  async function loadCourse(one, hourly) {
    const first = (aligned && one.released) || from;
    const span =
      aligned && one.releasedAt ? seriesSince(one.releasedAt) : { from: first, to: daysAt(first).minute, zone };
    const [[total], firstPlays] = await Promise.all([
      readRows(urlOf("counts"), { ...spanOfTotal(one), ...sumOf(one) }).catch(ifUnpublished),
      one === own ? loadFirstPlays(scene, one.key, one.releasedAt) : undefined,
    ]);
    const question = { ...span, per: hourly ? "1h" : "1d", ...sumOf(one) };
    const periods = await loadPeriods(question, total).catch(ifUnpublished);
    const lastMinute = aligned ? spanOfTotal(one).minute : periods.at(-1)?.minute;
    return { ...one, from: first, sinceRelease: isSinceRelease(one), lastMinute, total, periods, firstPlays };
  }
  const [courses, breakdowns] = await Promise.all([loadCourses(), Promise.all(loadingBreakdowns)]);
  return { source, to, ongoing, canAlign, aligned, sharedMinutes, ...courses, breakdowns };
}

/** @typedef {Awaited<ReturnType<typeof loadFigures>>} Figures */

/**
 * A series cannot start past the retention. A total can, and tells where its counts begin.
 * @param {object} question
 * @param {Row | undefined} total
 */
const loadPeriods = (question, total) =>
  readRows(urlOf("series"), question).catch((error) => {
    if (!(error instanceof Problem && error.status === 410 && total?.change_since)) throw error;
    return readRows(urlOf("series"), { ...question, from: formatMinute(parseMinute(total.change_since) + 1) });
  });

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
 * @param {object} question
 */
async function loadBreakdown(id, question) {
  /** @param {Row} row */
  const size = (row) => answerOf(row, "change")?.value ?? -Infinity;
  try {
    const rows = await readRows(urlOf("counts"), question);
    return { id, rows: [...rows].sort((one, other) => size(other) - size(one)), refusal: "" };
  } catch (error) {
    return { id, rows: [], refusal: refusalOf(error) };
  }
}

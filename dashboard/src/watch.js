// The watch list counts each listener's first event on a new release, for about two hours and with little noise.
import { answerOf, qualityOf } from "./answers.js";
import { ifAbsent, readRows, urlOf } from "./api.js";
import { detailOf, detailsOf } from "./catalogue.js";
import { bar, byId, el, showLinks } from "./dom.js";
import { formatNumber } from "./figures.js";
import { subjectOf, valueOf } from "./keys.js";
import { linkToProfile } from "./profile-address.js";
import { DAY, formatClock, formatMinute, midnightBefore, parseMinute } from "./time.js";

const SINCE = "first_plays_since";
const ROWS = 10;

/**
 * The largest watches of the scene's day, among the tracks that the ranking is narrowed to.
 * @param {Scene} scene
 */
export async function loadWatchList({ privacy, view, minute, filters, columns, search }) {
  const watched = privacy.rollups.find(({ publish }) => publish === "watched");
  if (!watched || subjectOf(watched) !== subjectOf(view)) return [];
  const options = { minute: formatMinute(minute), key: watched.key.join(","), n: ROWS, search };
  return readRows(urlOf("top", options, new Map([...filters].filter(([name]) => columns.includes(name)))));
}

/** @type {(since: number, row: Row) => string} */
export const spanOfWatch = (since, row) =>
  `from ${formatClock(since)} through ${formatClock(parseMinute(String(row.counted_until)))} UTC`;

/**
 * @param {Scene} scene
 * @param {Row[]} rows
 */
export function showWatchList(scene, rows) {
  const subject = subjectOf(scene.view);
  const largest = answerOf(rows[0], "count")?.value ?? 0;
  byId("watch").hidden = rows.length === 0;
  showLinks(
    byId("watch-list"),
    rows.map((row) => {
      const name = valueOf(row, subject);
      const answer = /** @type {Answer} */ (answerOf(row, "count"));
      // A watch that began the day before is counted afresh from midnight.
      const since = Math.max(parseMinute(String(row[SINCE])), midnightBefore(scene.minute));
      return {
        id: `${name} ${row[SINCE]}`,
        target: () => linkToProfile(subject, { name }, []),
        current: false,
        content: [
          el(
            "span",
            { className: "subject" },
            el("bdi", {}, detailOf(scene, row, "title") || name),
            ...detailsOf(scene, row, ["artist"]),
          ),
          bar(answer.value / largest),
          el("span", { className: "amount" }, formatNumber(answer.value)),
          el(
            "span",
            { className: "margin" },
            el("span", {}, spanOfWatch(since, row)),
            el("span", {}, answer.interval),
            qualityOf(answer),
          ),
        ],
      };
    }),
  );
}

/**
 * A release's first plays on its own UTC day. The next day counts a listener again, so that is not added.
 * @param {Scene} scene
 * @param {Record<string, string>} key of a track or an album
 * @param {number | undefined} releasedAt
 * @returns {Promise<Row | undefined>} none unless it was watched
 */
export async function loadFirstPlays({ minute }, key, releasedAt) {
  if (releasedAt === undefined || releasedAt > minute) return undefined;
  const last = formatMinute(Math.min(minute, midnightBefore(releasedAt) + DAY - 1));
  const question = { minute: last, keys: [{ ...key, [SINCE]: formatMinute(releasedAt) }], group_by: [] };
  return (await readRows(urlOf("counts"), question).catch(ifAbsent))?.[0];
}

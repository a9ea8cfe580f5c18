// Saves a profile's figures as they are drawn: the totals, the chart and the breakdowns.
import { answerAsDrawn, answerOf } from "./answers.js";
import { countsListeners } from "./api.js";
import { csvOf } from "./csv.js";
import { byId } from "./dom.js";
import { fileName, saveFile } from "./downloads.js";
import { valueOf } from "./keys.js";
import { formatMinute, parseMinute } from "./time.js";
import { drawnSeries } from "./trends.js";

/** @typedef {import("./profile.js").Profile} Profile */
/** @typedef {import("./profile-figures.js").Figures} Figures */

const COLUMNS = "by,name,id,title,part,figure,low,high,quality,unit,only,first_minute,last_minute,missing_minutes";

/**
 * @param {Profile} profile
 * @param {Figures} figures
 */
function rowsOf({ narrowed }, figures) {
  const { subjects, breakdowns, hourly, aligned, source } = figures;
  const only = Object.entries({ ...narrowed, ...(source.type && { type: source.type }) });
  /** @type {(by: string, subject: Figures["subjects"][0], row: Row | undefined, answer?: Answer) => object} */
  const line = (by, { name, id, title }, row, answer = answerOf(row, "change")) => ({
    ...{ by, name, id, title },
    ...{ figure: answer?.value, low: answer?.low, high: answer?.high, quality: answer?.quality },
    unit: row && countsListeners(row) ? "daily listeners" : "events",
    only: only.map(([field, value]) => `${field}=${value}`).join(" "),
    first_minute: row?.change_since && formatMinute(parseMinute(row.change_since) + 1),
    last_minute: row?.minute,
    missing_minutes: row?.missing_minutes,
  });
  const drawn = drawnSeries(figures);
  const [own] = subjects;
  if (!own) return [];
  const firstPlays = own.firstPlays && answerOf(own.firstPlays, "count");
  return [
    ...subjects.map((one) => ({ ...line("total", one, one.total), last_minute: one.lastMinute })),
    ...drawn.subjects.flatMap((one) =>
      one.periods.map((row) => ({
        ...line(hourly ? "hour" : "day", one, row, answerAsDrawn(row, "change", drawn.estimated)),
        // Such a series was asked in a zone that only serves to cut it at the release.
        part: aligned && one.releasedAt ? formatMinute(parseMinute(String(row.period_start))) : row.period_start,
      })),
    ),
    ...breakdowns.flatMap(({ id, rows }) =>
      rows.map((row) => ({ ...line(id, own, row), part: valueOf(row, id), last_minute: own.lastMinute })),
    ),
    ...(firstPlays && own.releasedAt
      ? [
          {
            ...line("first plays", own, undefined, firstPlays),
            ...{ unit: "first plays", only: "", first_minute: formatMinute(own.releasedAt) },
            last_minute: own.firstPlays?.counted_until,
          },
        ]
      : []),
  ];
}

/**
 * @param {Profile} profile
 * @param {Figures} figures
 */
export function offerProfile(profile, figures) {
  const { kind, narrowed, subjects, from, to } = profile;
  const parts = [
    kind,
    ...subjects.flatMap(({ title, id }) => [title, id ?? ""]),
    ...Object.values(narrowed),
    from,
    "to",
    to,
  ];
  byId("profile-download").onclick = () => {
    const rows = /** @type {Record<string, import("./csv.js").Cell>[]} */ (rowsOf(profile, figures));
    const file = new Blob([csvOf(COLUMNS.split(","), rows)], { type: "text/csv" });
    saveFile(file, `${fileName(parts, formatMinute(figures.source.minute))}.csv`);
  };
}

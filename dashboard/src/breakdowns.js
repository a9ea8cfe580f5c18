// The charted track in its largest regions, by type, and so on for every key that starts with the same field.
import { linkTo } from "./address.js";
import { answerOf, qualityOf } from "./answers.js";
import { readRows, urlOf } from "./api.js";
import { bar, byId, el, fill, keep, showLinks } from "./dom.js";
import { formatNumber } from "./figures.js";
import { idOfKey, idOfView, keyOf, labelsOf, nameOfView, subjectOf, viewsOf } from "./keys.js";
import { listing } from "./scene.js";

const ROWS = 5;

/**
 * @param {Scene} scene
 * @param {Key} key
 */
export function loadBreakdowns(scene, key) {
  const subject = new Map([...key].slice(0, 1));
  const views = viewsOf(scene.privacy).filter((view) => view.key.length > 1 && subject.has(subjectOf(view)));
  return Promise.all(
    views.map(async (view) => ({
      id: idOfView(view),
      view,
      rows: await readRows(urlOf("top", listing({ ...scene, view }, ROWS), subject)),
    })),
  );
}

/**
 * @param {Scene} scene
 * @param {Awaited<ReturnType<typeof loadBreakdowns>>} breakdowns
 * @param {Key | undefined} charted
 */
export function showBreakdowns({ privacy }, breakdowns, charted) {
  keep(
    byId("breakdowns"),
    breakdowns.filter(({ rows }) => rows.length > 0),
    () => el("section", { className: "card" }, el("h3", {}), el("ol", {})),
    (section, { id, view, rows }) => {
      const largest = Math.max(...rows.map((row) => Number(answerOf(row, "count")?.value)));
      const spanned = [...(charted?.keys() ?? [])].filter((field) => !view.key.includes(field));
      fill(
        /** @type {Element} */ (section.firstElementChild),
        nameOfView(view, privacy) + spanned.map((field) => `, in every ${field}`).join(""),
        el("span", {}, "largest listed"),
      );
      showLinks(
        /** @type {Element} */ (section.lastElementChild),
        rows.map((row) => {
          const key = keyOf(row, view);
          const answer = /** @type {Answer} */ (answerOf(row, "count"));
          return {
            id: idOfKey(key),
            target: () => linkTo({ view: view === privacy ? "" : id }, key),
            current: charted !== undefined && idOfKey(key) === idOfKey(charted),
            content: [
              el("span", { className: "subject" }, ...labelsOf(key).slice(1)),
              bar(answer.value / largest),
              el("span", { className: "amount" }, formatNumber(answer.value)),
              el("span", { className: "margin" }, el("span", {}, answer.interval), qualityOf(answer)),
            ],
          };
        }),
      );
    },
  );
}

import { linkTo } from "./address.js";
import { Problem } from "./api.js";
import { loadBreakdowns, showBreakdowns } from "./breakdowns.js";
import { loadSpent, showBudget } from "./budget.js";
import { repaintChart } from "./chart.js";
import { loadDetail, showDetail } from "./detail.js";
import { byId, el, fill, say } from "./dom.js";
import { showDownloads, watchDownloads } from "./downloads.js";
import { checkFreshness, isLive, latestMinute, showFreshness } from "./freshness.js";
import { showLookUp, watchLookUp } from "./lookup.js";
import { firstKey, loadRanking, showRanking } from "./ranking.js";
import { loadScene, minuteToShow } from "./scene.js";
import { showSession, signOut, takeTokenFromAddress, token, watchSession } from "./session.js";
import { watchTheme } from "./theme.js";
import { loadLargestRows, showToolbar, watchToolbar } from "./toolbar.js";

const POLL_MILLIS = 1000;

/** @type {{minute: number, address: string} | undefined} */
let shown;
let newestLoad = 0;

/**
 * Loads all that the page shows and only then draws it, so that its parts are always of one release.
 * @param {number} minute
 * @param {() => boolean} isWanted
 */
async function showRelease(minute, isWanted) {
  const address = location.hash;
  const scene = await loadScene(minute);
  const [entries, largestRows, spent] = await Promise.all([
    loadRanking(scene),
    loadLargestRows(scene),
    loadSpent(scene),
  ]);
  const charted = scene.chosen ?? (await firstKey(scene, entries));
  const [detail, breakdowns] = charted
    ? await Promise.all([loadDetail(scene, charted), loadBreakdowns(scene, charted)])
    : [];
  if (!isWanted()) return;
  byId("counts").hidden = false;
  byId("counts").classList.remove("unanswered");
  showToolbar(scene, largestRows, latestMinute() ?? minute);
  showLookUp(scene, largestRows);
  showRanking(scene, entries, charted);
  showDetail(scene, detail);
  showBreakdowns(scene, breakdowns ?? [], charted);
  showDownloads(scene, charted);
  showBudget(scene, spent);
  shown = { minute, address };
}

async function refresh() {
  const load = ++newestLoad;
  const isWanted = () => load === newestLoad && Boolean(token());
  const minute = minuteToShow(latestMinute());
  byId("counts").ariaBusy = shown && location.hash !== shown.address ? "true" : null;
  try {
    if (minute !== undefined && (minute !== shown?.minute || location.hash !== shown.address)) {
      await showRelease(minute, isWanted);
    }
    if (isWanted()) say("problem", "");
  } catch (error) {
    if (isWanted()) report(error);
  }
  if (!isWanted()) return;
  byId("counts").ariaBusy = null;
  showFreshness(shown?.minute);
}

/** Counts from another address would mislead. The toolbar stays, and with it the keyboard's focus. */
function hideCounts() {
  shown = undefined;
  byId("counts").classList.add("unanswered");
}

/** @param {unknown} error */
function report(error) {
  const { message } = /** @type {Error} */ (error);
  const status = error instanceof Problem ? error.status : 0;
  if (status === 401 || status === 403) {
    shown = undefined;
    signOut(message);
  } else if (status >= 400 && status < 429) {
    // The address itself is at fault.
    hideCounts();
    if (!byId("problem").textContent.startsWith(message)) {
      fill(
        byId("problem"),
        `${message} `,
        el(
          "a",
          { href: linkTo({ day: "", search: "" }, new Map()), onclick: () => byId("search").focus() },
          "Back to the latest counts",
        ),
      );
    }
  } else if (location.hash !== shown?.address) {
    hideCounts();
    say("problem", `These counts could not be loaded. ${message}`);
  } else {
    say("problem", isLive() ? `The page could not be updated. ${message}` : "");
  }
}

async function poll() {
  try {
    await checkFreshness();
    await refresh();
  } catch (error) {
    report(error);
  }
}

function open() {
  takeTokenFromAddress();
  showSession();
  if (token()) refresh();
}

watchTheme(repaintChart);
watchSession(open);
watchToolbar();
watchLookUp();
watchDownloads();
addEventListener("hashchange", open);
// Where the chart is below the ranking, a chosen row would otherwise seem to do nothing.
byId("ranking").onclick = () => byId("figures").scrollIntoView({ block: "nearest" });
open();
for (;;) {
  if (token() && !document.hidden) await poll();
  await new Promise((wake) => setTimeout(wake, POLL_MILLIS));
}

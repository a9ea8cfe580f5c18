import { linkTo, setting } from "./address.js";
import { Problem, readFresh, rememberAnswersFor, urlOf } from "./api.js";
import { loadBreakdowns, showBreakdowns } from "./breakdowns.js";
import { loadSpent, showBudget } from "./budget.js";
import { checkCatalogue } from "./catalogue.js";
import { repaintChart } from "./chart.js";
import { loadDetail, revealDetail, showDetail } from "./detail.js";
import { aim, byId, el, fill, say } from "./dom.js";
import { showDownloads, watchDownloads } from "./downloads.js";
import { checkFreshness, isLive, latestMinute, showFreshness } from "./freshness.js";
import { showLookUp, watchLookUp } from "./lookup.js";
import { showNamesFound } from "./names.js";
import { kindOfProfile, loadProfile, meaningsOf } from "./profile.js";
import { ownSubject, withoutProfile } from "./profile-address.js";
import { showNamesakes, showProfile, watchProfile } from "./profile-view.js";
import { keyToChart, loadRanking, showRanking } from "./ranking.js";
import { loadScene, minuteToShow } from "./scene.js";
import { refuseToken, token, watchSession } from "./session.js";
import { watchTheme } from "./theme.js";
import { loadLargestRows, showDay, showToolbar, watchToolbar } from "./toolbar.js";
import { repaintTrends } from "./trends.js";
import { loadWatchList, showWatchList } from "./watch.js";

const POLL_MILLIS = 1000;

/** @type {Question | undefined} */
let shown;
let newestLoad = 0;

/**
 * Loads all that the page shows and only then draws it, so that its parts always answer one question.
 * @param {Question} question
 * @param {() => boolean} isWanted
 */
async function answer(question, isWanted) {
  const scene = await loadScene(question);
  const kind = kindOfProfile(scene);
  if (!kind && setting("page", question.address)) {
    // A profile's minute is not that of the ranking's day.
    if (isWanted()) location.replace(linkTo(withoutProfile()));
    return;
  }
  const [show, largestRows, spent] = await Promise.all([
    kind ? loadProfilePage(scene, kind) : loadRankingPage(scene),
    loadLargestRows(scene),
    loadSpent(scene),
  ]);
  if (!isWanted()) return;
  byId("counts").hidden = false;
  byId("counts").className = kind ? "profile" : "";
  showToolbar(scene, largestRows);
  show(largestRows);
  showBudget(scene, spent);
  if (kind && setting("name", question.address) !== setting("name", shown?.address ?? "")) scrollTo(0, 0);
  shown = question;
}

/** @typedef {Promise<(largestRows: Row[]) => void>} Drawing */

/** @type {(scene: Scene, kind: string) => Drawing} */
async function loadProfilePage(scene, kind) {
  const meanings = await meaningsOf(scene, kind, ownSubject(scene.address));
  if (meanings.length > 1) return () => showNamesakes(meanings);
  const profile = await loadProfile(scene, kind);
  return (largestRows) => showProfile(profile, largestRows);
}

/** @type {(scene: Scene) => Drawing} */
async function loadRankingPage(scene) {
  const [entries, watches] = await Promise.all([loadRanking(scene), loadWatchList(scene)]);
  let charted = await keyToChart(scene, entries);
  let refusal = "";
  /** @param {unknown} error */
  const ifRefused = (error) => {
    // The key lies outside the token's scope, or is the name of several albums.
    if (!(error instanceof Problem && (error.status === 400 || (scene.chosen && error.status === 404)))) throw error;
    [charted, refusal] = [undefined, error.message];
    return undefined;
  };
  const [detail, breakdowns] = charted
    ? await Promise.all([loadDetail(scene, charted).catch(ifRefused), loadBreakdowns(scene, charted)])
    : [];
  return (largestRows) => {
    showLookUp(scene, largestRows, refusal);
    showNamesFound(scene);
    showWatchList(scene, watches);
    showRanking(scene, entries, charted);
    showDetail(scene, detail, largestRows);
    showBreakdowns(scene, breakdowns ?? [], charted);
    showDownloads(scene, charted);
  };
}

async function refresh() {
  const load = ++newestLoad;
  const address = location.hash;
  const isWanted = () => load === newestLoad && address === location.hash && Boolean(token());
  if (!isWanted()) return;
  showDay(latestMinute());
  showFreshness(shown?.minute);
  byId("counts").ariaBusy = shown && address !== shown.address ? "true" : null;
  try {
    const minute = minuteToShow(address, latestMinute());
    if (minute !== undefined) {
      const [catalogue, incidents] = await Promise.all([checkCatalogue(), readFresh(urlOf("incidents"))]);
      // Any release can end an embargo, or show that an earlier hour was delayed.
      const state = JSON.stringify([latestMinute(), catalogue, incidents]);
      rememberAnswersFor(state);
      const question = { address, minute, catalogue, state };
      if (JSON.stringify(question) !== JSON.stringify(shown)) await answer(question, isWanted);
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
    refuseToken(message);
  } else if (status >= 400 && status < 429) {
    // The address itself is at fault.
    hideCounts();
    if (!byId("problem").textContent.startsWith(message)) {
      const back = aim(el("a", {}, "Back to the latest counts"), () =>
        linkTo({ day: "", search: "", zone: "", ...withoutProfile() }, new Map()),
      );
      back.addEventListener("click", () => byId("search").focus());
      fill(byId("problem"), `${message} `, back);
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

watchTheme(() => {
  repaintChart();
  repaintTrends();
});
watchProfile();
watchSession();
watchToolbar();
watchDownloads();
watchLookUp();
addEventListener("hashchange", refresh);
byId("ranking").onclick = revealDetail;
refresh();
for (;;) {
  if (token() && !document.hidden) await poll();
  await new Promise((wake) => setTimeout(wake, POLL_MILLIS));
}

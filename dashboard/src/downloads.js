import { NO_ANSWER, readRows, request, urlOf } from "./api.js";
import { isHourly, seriesUrl } from "./detail.js";
import { byId, el, keep } from "./dom.js";
import { idOfView, isWhole, keyOf } from "./keys.js";
import { isCompared, nameOfRanking, rankingUrl } from "./ranking.js";
import { narrowing } from "./scene.js";
import { DAY, formatMinute } from "./time.js";

const FORMATS = ["CSV", "Parquet", "NDJSON"].map((label) => ({ id: label.toLowerCase(), label }));
const MOST_RANKED = 10_000;
const MOST_NAME_CHARACTERS = 40;
const SAVING_MILLIS = 60_000;
const SILENCE_MILLIS = 30_000;

export function watchDownloads() {
  const menu = /** @type {HTMLDetailsElement} */ (byId("downloads"));
  addEventListener("click", (event) => {
    if (!event.composedPath().includes(menu)) menu.open = false;
  });
  addEventListener("hashchange", () => (byId("download-problem").textContent = ""));
  menu.onkeydown = (event) => {
    if (event.key === "Escape") {
      menu.open = false;
      menu.querySelector("summary")?.focus();
    }
  };
}

/**
 * @param {Scene} scene
 * @param {Key | undefined} charted
 */
export function showDownloads(scene, charted) {
  const { minute, view, filters, without, search } = scene;
  const time = formatMinute(minute);
  const selection = [idOfView(view), ...filters.values(), ...without.map((name) => `no ${name}`), search];
  offer(
    "ranking",
    fileName([nameOfRanking(scene), ...(scene.group ? ["by", scene.group] : []), ...selection], time),
    (format) => rankingUrl(scene, MOST_RANKED, { format }),
  );
  offer(
    "changes",
    fileName(["against-the-day-before", ...selection], time),
    isCompared(scene) ? (format) => urlOf("movers", { format }) : undefined,
    async () => ({
      minute: time,
      since: `${(minute % DAY) + 1}m`,
      against: "1d",
      keys: (await readRows(rankingUrl(scene, MOST_RANKED))).map((row) => Object.fromEntries(keyOf(row, view))),
    }),
  );
  offer(
    "series",
    fileName([isHourly(scene) ? "hourly" : "running", ...(charted?.values() ?? [])], time),
    charted && isWhole(charted, view) ? (format) => seriesUrl(scene, minute, charted, { format }) : undefined,
  );
  offer("release", fileName(["release", ...selection], time), (format) =>
    urlOf(
      `releases/${time}/counts`,
      { key: idOfView(view), ...narrowing(scene), format, with_minute: "true" },
      filters,
    ),
  );
}

/**
 * Only letters and digits are kept of users' text. The release is named as `hushcount export` names it.
 * @param {string[]} parts
 * @param {string} time
 */
export function fileName(parts, time) {
  const words = parts.flatMap(
    (part) =>
      [...part]
        .slice(0, MOST_NAME_CHARACTERS)
        .join("")
        .match(/[\p{L}\p{M}\p{N}]+/gu) ?? [],
  );
  return ["hushcount", ...words, time.replace(/:(\d\d):00/, "$1")].join("-");
}

/**
 * @param {"ranking" | "changes" | "series" | "release"} what
 * @param {string} name
 * @param {((format: string) => string) | undefined} urlFor
 * @param {() => Promise<object>} [bodyOf] for a question that is posted
 */
function offer(what, name, urlFor, bodyOf) {
  keep(
    byId(`download-${what}`),
    FORMATS,
    ({ label }) => el("button", { ariaLabel: `${what} as ${label}` }, label),
    (button, { id }) => {
      button.disabled = !urlFor;
      button.onclick = () => urlFor && save(button, urlFor(id), `${name}.${id}`, bodyOf);
    },
  );
}

/**
 * A file may take any time, as long as its bytes keep coming.
 * @param {string} url
 * @param {object} [question]
 */
async function fetchWhole(url, question) {
  const silence = new AbortController();
  let timer = 0;
  const waitAfresh = () => {
    clearTimeout(timer);
    timer = window.setTimeout(() => silence.abort(), SILENCE_MILLIS);
  };
  waitAfresh();
  try {
    const { body, headers } = await request(url, {
      signal: silence.signal,
      ...(question && { method: "POST", body: JSON.stringify(question) }),
    });
    const watched = new TransformStream({
      transform(bytes, onward) {
        waitAfresh();
        onward.enqueue(bytes);
      },
    });
    return await new Response(body?.pipeThrough(watched), { headers }).blob();
  } catch (error) {
    throw silence.signal.aborted ? new Error(NO_ANSWER) : error;
  } finally {
    clearTimeout(timer);
  }
}

/** @type {(content: Blob, name: string) => void} */
export function saveFile(content, name) {
  const href = URL.createObjectURL(content);
  el("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), SAVING_MILLIS);
}

/**
 * A link cannot carry the token, so the file is fetched first. One that breaks off is never saved.
 * @param {HTMLButtonElement} button
 * @param {string} url
 * @param {string} name
 * @param {() => Promise<object>} [bodyOf]
 */
async function save(button, url, name, bodyOf) {
  if (button.ariaBusy) return;
  button.ariaBusy = "true";
  byId("download-problem").textContent = "";
  try {
    saveFile(await fetchWhole(url, await bodyOf?.()), name);
  } catch (error) {
    byId("download-problem").textContent = `Nothing was saved. ${/** @type {Error} */ (error).message}`;
    /** @type {HTMLDetailsElement} */ (byId("downloads")).open = true;
  } finally {
    button.ariaBusy = null;
  }
}

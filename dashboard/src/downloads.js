import { request, urlOf } from "./api.js";
import { byId, el, keep } from "./dom.js";
import { idOfView } from "./keys.js";
import { formatDay, formatMinute } from "./time.js";

const FORMATS = ["CSV", "Parquet", "NDJSON"].map((label) => ({ id: label.toLowerCase(), label }));
const SAVING_MILLIS = 60_000;

export function watchDownloads() {
  const menu = /** @type {HTMLDetailsElement} */ (byId("downloads"));
  addEventListener("click", (event) => {
    if (!event.composedPath().includes(menu)) menu.open = false;
  });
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
export function showDownloads({ minute, view, filters, search }, charted) {
  const time = formatMinute(minute);
  offer("release", time, (format) =>
    urlOf(`releases/${time}/counts`, { key: idOfView(view), search, format }, filters),
  );
  offer(
    "series",
    time,
    charted && ((format) => urlOf("series", { day: formatDay(minute), to: time, format }, charted)),
  );
}

/**
 * @param {"release" | "series"} what
 * @param {string} time
 * @param {((format: string) => string) | undefined} urlFor
 */
function offer(what, time, urlFor) {
  keep(
    byId(`download-${what}`),
    FORMATS,
    ({ label }) => el("button", { ariaLabel: `${what} as ${label}` }, label),
    (button, { id }) => {
      button.disabled = !urlFor;
      button.onclick = () => urlFor && save(button, urlFor(id), `hushcount-${what}-${time.replaceAll(":", "")}.${id}`);
    },
  );
}

/**
 * A link cannot carry the token, so the file is fetched first. One that breaks off is never saved.
 * @param {HTMLButtonElement} button
 * @param {string} url
 * @param {string} name
 */
async function save(button, url, name) {
  if (button.ariaBusy) return;
  button.ariaBusy = "true";
  byId("download-problem").textContent = "";
  try {
    const href = URL.createObjectURL(await (await request(url, {})).blob());
    el("a", { href, download: name }).click();
    setTimeout(() => URL.revokeObjectURL(href), SAVING_MILLIS);
  } catch (error) {
    byId("download-problem").textContent = `Nothing was saved. ${/** @type {Error} */ (error).message}`;
  } finally {
    button.ariaBusy = null;
  }
}

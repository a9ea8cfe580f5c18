import { linkTo } from "./address.js";
import { Problem, request, urlOf } from "./api.js";
import { aim, byId, el, fill, keep, say } from "./dom.js";
import { formatClock, formatDay, formatLength, formatMinute, parseMinute } from "./time.js";

/** A release comes seconds after its minute ends, and a failover adds a few more. */
const GRACE_MILLIS = 30_000;
/** A test clock jumps, so being behind it means nothing while releases keep coming. */
const TEST_GRACE_MILLIS = 5000;

/** @type {number | undefined} */
let latest;
let onTimeAt = performance.now();
/** @type {{state: "live" | "waiting" | "delayed" | "offline", label: string, message: string}} */
let standing = { state: "waiting", label: "Connecting", message: "" };

export const latestMinute = () => latest;

/** Asks for the latest release, and judges it by the cluster's clock, since the browser's may be wrong. */
export async function checkFreshness() {
  try {
    const response = await request(urlOf("releases/latest"));
    const minute = parseMinute((await response.json()).minute);
    const clock = response.headers.get("Hushcount-Clock") ?? "";
    const onTestClock = response.headers.has("Hushcount-Test");
    const overdue = Date.parse(clock) - Date.parse(formatMinute(minute + 2)) > GRACE_MILLIS;
    if (!overdue || minute !== latest) onTimeAt = performance.now();
    latest = minute;
    byId("test-cluster").hidden = !onTestClock;
    standing =
      overdue && (!onTestClock || performance.now() - onTimeAt > TEST_GRACE_MILLIS)
        ? delayed(`Releases are delayed: the newest is ${formatLength(parseMinute(clock) - minute - 1)} old.`)
        : { state: "live", label: "Live", message: "" };
  } catch (error) {
    if (!(error instanceof Problem) || [401, 403].includes(error.status)) throw error;
    standing = standingAfter(error);
  }
}

/**
 * @param {string} cause
 * @returns {typeof standing}
 */
const delayed = (cause) => ({ state: "delayed", label: "Delayed", message: cause });

/** @param {number | undefined} shown */
function explainDelay(shown) {
  /** @param {number} minute */
  const dated = (minute) => `${formatDay(minute)} ${formatClock(minute)}`;
  return [
    standing.message,
    latest !== undefined && latest !== shown && `The last release seen is ${dated(latest)} UTC.`,
    shown !== undefined && `The counts of release ${shown === latest ? formatClock(shown) : dated(shown)} UTC stand.`,
    "This page catches up by itself.",
  ]
    .filter(Boolean)
    .join(" ");
}

/**
 * @param {Problem} problem
 * @returns {typeof standing}
 */
function standingAfter({ status, message }) {
  if (status === 404) return { state: "waiting", label: "Waiting", message };
  if (status === 429) return { state: "delayed", label: "Slowed", message };
  if (status === 503) return delayed("Releases are delayed: this node cannot confirm the newest one.");
  return { ...delayed(`${message} Any other node serves this page too.`), state: "offline", label: "No connection" };
}

export const isLive = () => standing.state === "live";

/** @param {number | undefined} shown the minute of the counts on the page */
export function showFreshness(shown) {
  const past = shown !== undefined && latest !== undefined && formatDay(shown) < formatDay(latest);
  byId("freshness").dataset.state = past ? "past" : standing.state;
  byId("delay").dataset.state = standing.state;
  say("delay", ["delayed", "offline"].includes(standing.state) ? explainDelay(shown) : standing.message);
  const release =
    shown !== undefined &&
    el("span", { title: "It counts through the end of that minute." }, `release ${formatClock(shown)} UTC`);
  // One kept link, so that it stays focused from poll to poll.
  keep(
    byId("freshness"),
    [{ id: "link" }],
    () => el("a", {}),
    (link) => {
      aim(link, () => linkTo({ day: "" }));
      fill(
        link,
        el("b", {}, past ? formatDay(shown) : standing.label),
        past ? el("span", {}, "back to live") : release,
      );
    },
  );
}

import { read, urlOf } from "./api.js";
import { byId, el, fill } from "./dom.js";
import { formatNumber, Z_95 } from "./figures.js";
import { nameOfView } from "./keys.js";
import { formatDay } from "./time.js";

/** Only a test cluster accepts more. */
const LARGEST_REAL_EPSILON = 20;

/** @typedef {{days: number, epsilon: number, complete: boolean}} Spent */

/** @param {number} value */
const rounded = (value) => value.toLocaleString("en", { maximumSignificantDigits: 3 });

/**
 * @param {Scene} scene
 * @returns {Promise<Spent>}
 */
export const loadSpent = ({ minute }) => read(urlOf("privacy/budget", { to: formatDay(minute) }));

/**
 * @param {Scene} scene
 * @param {Spent} spent
 */
export function showBudget({ privacy, view }, spent) {
  const { epsilon, delta, lookups } = privacy;
  const { caps } = view;
  const sooner = privacy.known_keys ? " Those that were public already, such as yesterday's, are listed sooner." : "";
  const odds = (1 / delta).toLocaleString("en", { notation: "compact", compactDisplay: "long" });
  const promise =
    epsilon > LARGEST_REAL_EPSILON
      ? "A budget this large protects nobody. It is for tests only."
      : `No listener can make a day's results more than ${rounded(Math.exp(epsilon))} times as likely as they would be without them, but for a chance of 1 in ${odds}.`;
  const overDays = spent.days > 1 ? ` Over the ${spent.days} days so far, ε adds up to ${rounded(spent.epsilon)}.` : "";
  const gap = spent.complete ? "" : " It may be more, since the record of some days was lost.";
  const hourly = caps.per_hour === null ? "" : ` At most ${formatNumber(caps.per_hour)} count in an hour.`;
  const first = view === privacy ? "" : ` Only events that count in "${nameOfView(privacy, privacy)}" count here.`;
  /** @type {(title: string, text: string) => Node} */
  const part = (title, text) => el("div", {}, el("dt", {}, title), el("dd", {}, text));
  fill(
    byId("budget"),
    part(`A budget of ε = ${rounded(epsilon)} a day`, promise + overDays + gap),
    part(
      `Noise of up to ± ${formatNumber(Z_95 * view.max_stddev)}`,
      "Each count has random noise added. 95 times in 100, the true figure lies in the interval beside it. Asking again gives the same number and costs no budget.",
    ),
    part(
      `Caps on each listener`,
      `At most ${formatNumber(caps.per_key)} of a listener's events count on one key. A listener also has ${formatNumber(caps.points)} points a day to spend on events, and a repeat can cost more than a first play.${hourly}${first} Figures add the events past the caps back, wherever those can be estimated.`,
    ),
    part(
      `Listed from about ${formatNumber(view.min_threshold)}`,
      `Smaller keys stay out of rankings and searches, since a name alone could give a listener away.${sooner} ${lookups === "any" ? "You can still look one up exactly." : "Their counts are not published."}`,
    ),
  );
}

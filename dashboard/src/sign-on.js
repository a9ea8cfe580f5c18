// Single sign-on. The node speaks OpenID Connect with the provider, and this tab keeps what lies between the steps.
import { byId, el, say } from "./dom.js";

const PATIENCE_MILLIS = 20_000;
const RETRY_MILLIS = 5000;

/**
 * @typedef {{issuer: string, client: string}} Provider
 * @typedef {object} Renewal
 * @property {Provider} provider
 * @property {string} first the ID token that the person signed in with, which names the tab's session
 * @property {string} token
 * @property {string} [refresh_token]
 * @property {number} due when to renew it
 */

/** @type {(name: string) => any} */
const kept = (name) => JSON.parse(sessionStorage.getItem(name) ?? "null");

/** @type {(name: string, value: object) => void} */
const keep = (name, value) => sessionStorage.setItem(name, JSON.stringify(value));

export const forgetSignOn = () => sessionStorage.removeItem("renewal");

/** @type {(step: string, parameters: Record<string, string>) => Promise<any>} */
async function take(step, parameters) {
  const response = await fetch(`v1/sign-on/${step}`, {
    method: "POST",
    headers: { "Hushcount-Sign-On": String(new URLSearchParams(parameters)) },
    signal: AbortSignal.timeout(PATIENCE_MILLIS),
  });
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.detail, { cause: response.status });
  return answer;
}

/** @param {Error} error */
const showRefusal = (error) => say("refusal", error.message);

/** Shows a button for each provider. A node that has just started may not know them yet. */
export async function offerProviders() {
  const response = await fetch("v1/sign-on").catch(() => undefined);
  if (!response?.ok) return void setTimeout(offerProviders, RETRY_MILLIS);
  /** @type {{providers: Provider[]}} */
  const { providers } = await response.json();
  const buttons = providers.map((provider) => {
    const { host, pathname } = new URL(provider.issuer);
    const button = el(
      "button",
      { type: "button", className: "primary" },
      `Sign in at ${host}${providers.length > 1 ? pathname : ""}`,
    );
    button.onclick = () => start(provider).catch(showRefusal);
    return button;
  });
  byId("providers").replaceChildren(...buttons);
  byId("providers").hidden = !buttons.length;
}

/** @param {Provider} provider */
async function start(provider) {
  const redirect_uri = location.origin + location.pathname;
  const { url, state, ...secrets } = await take("start", { ...provider, redirect_uri });
  keep("attempt", { provider, state, address: location.hash, parameters: { ...provider, ...secrets, redirect_uri } });
  location.assign(url);
}

/** @type {(answer: {token: string, expires_in: number}) => object} */
const dueAtHalfTime = ({ expires_in, ...tokens }) => ({ ...tokens, due: Date.now() + 500 * expires_in });

/** If the provider has just sent the browser back, stores the token and returns to the address that was first asked for. */
export async function finishSignOn() {
  const query = new URLSearchParams(location.search);
  if (!query.has("state")) return;
  const attempt = kept("attempt");
  sessionStorage.removeItem("attempt");
  history.replaceState(null, "", location.pathname + (attempt?.address ?? ""));
  try {
    // The issuer keeps one provider from being handed another's code (RFC 9207).
    if (
      query.get("state") !== attempt?.state ||
      (query.get("iss") ?? attempt.provider.issuer) !== attempt.provider.issuer
    )
      throw new Error("That sign-on was not started in this tab. Sign in again.");
    if (query.has("error"))
      throw new Error(`The provider refused: ${query.get("error_description") ?? query.get("error")}`);
    const answer = await take("finish", { ...attempt.parameters, code: query.get("code") });
    sessionStorage.setItem("token", answer.token);
    keep("renewal", { provider: attempt.provider, first: answer.token, ...dueAtHalfTime(answer) });
  } catch (error) {
    showRefusal(/** @type {Error} */ (error));
  }
}

/**
 * A provider may take each refresh token only once, so requests share one renewal.
 * @type {Promise<void> | undefined}
 */
let renewing;

/**
 * The newest ID token of the session that began with this one. Any other token comes back as it is.
 * @param {string} first
 * @returns {Promise<string>}
 */
export async function renewed(first) {
  /** @type {Renewal | null} */
  const renewal = kept("renewal");
  if (renewal?.first !== first) return first;
  const { provider, refresh_token } = renewal;
  if (refresh_token && Date.now() >= renewal.due) {
    // After a failure the old token serves until the node refuses it.
    renewing ??= take("renew", { ...provider, refresh_token })
      .then(dueAtHalfTime, ({ cause }) =>
        [401, 403].includes(cause) ? { refresh_token: "" } : { due: Date.now() + RETRY_MILLIS },
      )
      .then((changes) => {
        if (kept("renewal")?.first === first) keep("renewal", { ...renewal, ...changes });
        renewing = undefined;
      });
    await renewing;
  }
  return kept("renewal")?.token ?? first;
}

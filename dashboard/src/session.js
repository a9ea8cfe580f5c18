import { linkTo, setting } from "./address.js";
import { byId, inputById, say } from "./dom.js";
import { finishSignOn, forgetSignOn, offerProviders, renewed } from "./sign-on.js";

await finishSignOn();

/** A page serves one token, so that nothing which was read with it can show under another. */
let ownToken = takeTokenFromAddress();

export const token = () => (sessionStorage.getItem("token") === ownToken ? ownToken : null);

/** What a request presents. After a sign-on, that is the newest ID token of the same person. */
export const credential = () => renewed(token() ?? "");

/** Moves a token out of the address, so that it is in no link that is shared. */
function takeTokenFromAddress() {
  if (setting("token")) {
    sessionStorage.setItem("token", setting("token"));
    history.replaceState(null, "", linkTo({ token: "" }));
  }
  return sessionStorage.getItem("token");
}

/** Starts the page afresh if the tab's token is no longer its own. */
function followToken() {
  if (takeTokenFromAddress() === ownToken) return;
  byId("counts").hidden = true;
  location.reload();
}

/** @param {string} refusal why the token would not do */
export function refuseToken(refusal) {
  if (!token()) return;
  sessionStorage.removeItem("token");
  forgetSignOn();
  ownToken = null;
  say("refusal", refusal);
  ["freshness", "delay", "problem"].forEach((id) => say(id, ""));
  byId("counts").hidden = true;
  showSession();
}

function showSession() {
  byId("sign-out").hidden = !token();
  byId("sign-in").hidden = Boolean(token());
  if (token()) return;
  byId("token").focus();
  offerProviders();
}

export function watchSession() {
  byId("sign-out").onclick = () => {
    sessionStorage.removeItem("token");
    forgetSignOn();
    followToken();
  };
  byId("sign-in").onsubmit = (event) => {
    event.preventDefault();
    sessionStorage.setItem("token", inputById("token").value.trim());
    inputById("token").value = "";
    followToken();
  };
  addEventListener("hashchange", followToken);
  addEventListener("pageshow", followToken);
  showSession();
}

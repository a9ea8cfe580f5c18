import { linkTo, setting } from "./address.js";
import { byId, inputById, say } from "./dom.js";

export const token = () => sessionStorage.getItem("token");

/** Moves a token out of the address, so that it is in no link that is shared. */
export function takeTokenFromAddress() {
  if (setting("token")) {
    sessionStorage.setItem("token", setting("token"));
    history.replaceState(null, "", linkTo({ token: "" }));
  }
}

/** @param {string} refusal why the last token would not do */
export function signOut(refusal) {
  sessionStorage.removeItem("token");
  say("refusal", refusal);
  ["freshness", "delay", "problem"].forEach((id) => say(id, ""));
  byId("counts").hidden = true;
  showSession();
}

export function showSession() {
  byId("sign-out").hidden = !token();
  byId("sign-in").hidden = Boolean(token());
  if (!token()) byId("token").focus();
}

/** @param {() => void} signedIn */
export function watchSession(signedIn) {
  byId("sign-out").onclick = () => {
    signOut("");
    location.reload();
  };
  byId("sign-in").onsubmit = (event) => {
    event.preventDefault();
    sessionStorage.setItem("token", inputById("token").value.trim());
    inputById("token").value = "";
    signedIn();
  };
}

// The fields that choose a profile's days and zone.
import { linkTo } from "./address.js";
import { dateField } from "./date-field.js";
import { byId, el, fill, inputById, say } from "./dom.js";
import { zoneMeant, ZONES } from "./zones.js";

const UNCHANGED = "The figures have not changed.";

/** @param {string} name */
const dayField = (name) =>
  dateField(
    `profile-${name}`,
    `profile-${name}-note`,
    () => UNCHANGED,
    (day) => {
      location.assign(linkTo({ [name]: day }));
      return "";
    },
  );

const showFirstDay = dayField("from");
const showLastDay = dayField("to");
let isZoneEdited = false;

export function watchZone() {
  const field = inputById("profile-zone");
  fill(byId("profile-zones"), ...ZONES.map((value) => el("option", { value })));
  field.onfocus = () => field.select();
  field.oninput = () => (isZoneEdited = true);
  field.onchange = () => {
    const zone = zoneMeant(field.value);
    const fault = `"${field.value}" names no single time zone. Give one such as Europe/Paris, or its city. ${UNCHANGED}`;
    say("profile-zone-note", zone ? "" : fault);
    if (!zone) return;
    [field.value, isZoneEdited] = [zone, false];
    location.assign(linkTo({ zone }));
  };
  addEventListener("hashchange", () => {
    isZoneEdited &&= field === document.activeElement && !byId("profile-zone-note").textContent;
    say("profile-zone-note", "");
  });
}

/** @param {import("./profile.js").Profile} profile */
export function showDays({ from, to, zone, localToday }) {
  showFirstDay(from, localToday);
  showLastDay(to, localToday);
  const field = inputById("profile-zone");
  if (!isZoneEdited && field.value !== zone) field.value = zone;
}

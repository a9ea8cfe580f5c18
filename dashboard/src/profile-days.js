// The fields that choose a profile's days and zone.
import { linkTo } from "./address.js";
import { byId, el, fill, inputById, say } from "./dom.js";

/** Chromium lists these zones under their former names. */
const RENAMED = new Map(
  Object.entries({
    "Africa/Asmera": "Africa/Asmara",
    "America/Buenos_Aires": "America/Argentina/Buenos_Aires",
    "America/Coral_Harbour": "America/Atikokan",
    "America/Godthab": "America/Nuuk",
    "Asia/Calcutta": "Asia/Kolkata",
    "Asia/Katmandu": "Asia/Kathmandu",
    "Asia/Rangoon": "Asia/Yangon",
    "Asia/Saigon": "Asia/Ho_Chi_Minh",
    "Atlantic/Faeroe": "Atlantic/Faroe",
    "Europe/Kiev": "Europe/Kyiv",
    "Pacific/Enderbury": "Pacific/Kanton",
    "Pacific/Ponape": "Pacific/Pohnpei",
    "Pacific/Truk": "Pacific/Chuuk",
  }),
);
const DAY_NAMES = { from: "first", to: "last" };

/** What each field was last set to. One that is being typed in is left alone until that changes, as it does after Back. */
const drawn = new Map();

export function watchDays() {
  const zones = Intl.supportedValuesOf("timeZone").map((zone) => RENAMED.get(zone) ?? zone);
  const options = ["UTC", ...zones.sort()].map((value) => el("option", { value }, value.replaceAll("_", " ")));
  fill(byId("profile-zone"), ...options);
  byId("profile-zone").onchange = () => location.assign(linkTo({ zone: inputById("profile-zone").value }));
  for (const [name, which] of Object.entries(DAY_NAMES)) {
    const input = inputById(`profile-${name}`);
    input.onchange = () => {
      const fault = `The ${which} day must be a date from ${input.min} to ${input.max}. The figures have not changed.`;
      say("typed-day-note", input.validity.valid ? "" : fault);
      if (input.validity.valid) location.assign(linkTo({ [name]: input.value }));
    };
  }
}

/** @param {import("./profile.js").Profile} profile */
export function showDays({ from, to, zone, localToday }) {
  for (const [name, value] of Object.entries({ from, to, zone })) {
    const input = inputById(`profile-${name}`);
    if (input instanceof HTMLSelectElement) {
      if (![...input.options].some((option) => option.value === value)) input.append(el("option", { value }, value));
    } else if (input.max !== localToday) {
      input.max = localToday;
    }
    const isTyped = input === document.activeElement || !input.validity.valid;
    if (input.value !== value && (!isTyped || drawn.get(name) !== value)) input.value = value;
    drawn.set(name, value);
  }
  if (Object.keys(DAY_NAMES).every((name) => inputById(`profile-${name}`).validity.valid)) say("typed-day-note", "");
}

// The names that a reader may give a time zone.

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

/** @param {string} zone */
const presentName = (zone) => RENAMED.get(zone) ?? zone;

export const ZONES = ["UTC", ...Intl.supportedValuesOf("timeZone").map(presentName).sort()];

/**
 * The zone with this name, or with this city. An abbreviation such as EST has none, since it may or may not mean summer time too.
 * @param {string} text
 */
export function zoneMeant(text) {
  const name = text.trim().replaceAll(/\s+/g, "_").toLowerCase();
  const [only, ...others] = ZONES.filter((zone) => `/${zone.toLowerCase()}`.endsWith(`/${name}`));
  if (only || !name.includes("/")) return others.length > 0 ? undefined : only;
  try {
    return presentName(new Intl.DateTimeFormat("en", { timeZone: name }).resolvedOptions().timeZone);
  } catch {
    return undefined;
  }
}

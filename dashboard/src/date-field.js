// A date field has a value after each key, and most of them are dates that nobody meant.
import { byId, say } from "./dom.js";

const DIGITS_OF_A_DATE = 8;
const EDITING_KEY = /^(\d|ArrowUp|ArrowDown|Backspace|Delete)$/;
const PASSING_KEY = /^([-./]|Shift|ArrowRight)$/;

/**
 * A date from the picker acts at once. A typed one acts with its eighth digit, with Enter, or when the field is left.
 * @param {string} id
 * @param {string} noteId where the field says why the figures do not follow it
 * @param {() => string} unchanged tells which figures stay meanwhile
 * @param {(day: string) => Promise<string> | string} choose takes a day within the field's limits, and may give a reason against it
 */
export function dateField(id, noteId, unchanged, choose) {
  const field = /** @type {HTMLInputElement} */ (byId(id));
  /** Whether the field holds something else than the day of the figures. */
  let isEdited = false;
  let isTyped = false;
  let digits = 0;

  async function commit() {
    const { value, validity, min, max, ariaLabel } = field;
    const address = location.hash;
    [isEdited, isTyped, digits] = [true, false, 0];
    const refusal = validity.valid
      ? await choose(value)
      : `${ariaLabel}: ${value || "that"} is not a date from ${min} to ${max}.`;
    if (value !== field.value || isTyped || address !== location.hash) return;
    isEdited = Boolean(refusal);
    say(noteId, refusal && `${refusal} ${unchanged()}`);
  }

  field.onkeydown = ({ key }) => {
    if (EDITING_KEY.test(key)) {
      isEdited = isTyped = true;
      say(noteId, `Finish the date, or press Enter. ${unchanged()}`);
    }
    if (/^\d$/.test(key)) digits++;
    else if (!PASSING_KEY.test(key)) digits = 0;
    if (key === "Enter" && isEdited) commit();
    // It opens the picker.
    if (key === " ") isTyped = false;
  };
  field.onkeyup = () => digits === DIGITS_OF_A_DATE && commit();
  field.onpointerdown = () => ([isTyped, digits] = [false, 0]);
  field.onchange = () => isTyped || commit();
  field.onblur = () => isEdited && commit();
  addEventListener("hashchange", () => {
    if (isTyped && field === document.activeElement && digits > 0) return;
    isEdited = isTyped = false;
    say(noteId, "");
  });

  /** @type {(day: string, last: string) => void} */
  return (day, last) => {
    if (field.max !== last) field.max = last;
    if (!isEdited && (field.value !== day || field.validity.badInput)) field.value = day;
  };
}

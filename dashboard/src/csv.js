// CSV as the nodes write it. The rule for formulas is that of FormulaGuard.java.

const FORMULA = /^'*(?!-\d+$)([\t\r\n]|\s*[-=+@＝＋－＠])/;

/** @typedef {string | number | null | undefined} Cell */

/**
 * Text is always quoted, since a spreadsheet may split a line at semicolons or tabs too.
 * @param {Cell} cell
 */
const written = (cell) =>
  typeof cell === "string" && cell
    ? `"${FORMULA.test(cell) ? "'" : ""}${cell.replaceAll('"', '""')}"`
    : String(cell ?? "");

/**
 * @param {string[]} columns
 * @param {Record<string, Cell>[]} rows
 */
export const csvOf = (columns, rows) =>
  [columns, ...rows.map((row) => columns.map((column) => written(row[column])))].map((cells) => `${cells}\n`).join("");

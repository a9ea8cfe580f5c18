// The page gives each row the same figure, interval and word as the commands and the SQL functions do.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { answerOf } from "../src/answers.js";
import { compareDays } from "../src/comparison.js";
import { NO_ESTIMATES } from "../src/figures.js";

/** @type {{sums: {name: string, listeners: boolean, row: Row, answer: object}[]}} */
const cases = JSON.parse(
  readFileSync(new URL("../../cli/src/test/resources/figure-cases.json", import.meta.url), "utf8"),
);

for (const { name, listeners, row, answer } of cases.sums)
  test(name, () => {
    const shown = answerOf(listeners ? { ...row, ...NO_ESTIMATES } : row, "change");

    assert.deepEqual(
      { figure: shown?.value, low: shown?.low ?? null, high: shown?.high ?? null, quality: shown?.quality },
      answer,
    );
  });

test("gives no arrow between counts that the caps may have cut unequally", () => {
  /** @type {(count: number, more: object) => Row} */
  const day = (count, more) => /** @type {Row} */ ({ count, stddev: 1, low: count - 2, high: count + 2, ...more });

  assert.equal(compareDays(day(2400, {}), day(3000, {}))?.trend, "down");
  assert.equal(compareDays(day(2400, { saturated: null }), day(3000, { saturated: null })), undefined);
});

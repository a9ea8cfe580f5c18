# A3063: the advice on `1.000` still counts events twice

**Found by** a model tester of [A2400](A2400.md)'s fix.

**Promise.** An id has one reading, and following `send`'s own advice must not count events again.

**Steps.** Send a sheet whose event ids are 1 to 1500 with a dot between the thousands, as in German or Spanish. `send` warns once of `1.001`, counts 1,499, and refuses `1.000` with "export the column as whole numbers". Do that, and send the file again.

**Expected and got.** 1500 is published. It is 2000. **Control.** With commas all 501 are refused at first, and 1500 is published.

**Cause.** `Alteration.PERHAPS_GROUPED_DIGITS` passes `1.001` as written, while `FRACTION_OR_THOUSANDS` advises a change of the whole column. A2400 names the first as not covered, but not that the advice then counts twice.

**Idea for the fix.** In CSV, refuse `N.NNN` as an event id or a listener unless `as-written` is given. Such real ids are far rarer there than among keys.

**Fix.** In CSV, a listener or an event id such as `1.001` or `1 001` is refused, and `restore` reads it as 1001.

**Test.** `AlteredIdsTest.aListenerOrAnEventWithOneDotBetweenItsThousandsIsRefused`.

# A2400, A2401, A2402: a cell had two readings

**Found by** a model tester of 6.0.0.

**How it showed.** `send` advised `--csv restore`, and following that published 200 events as 300 (A2400). A mended pandas export published 100 as 199 (A2401). Under `restore`, the track `77.000` counted as 77000 (A2402).

**Cause.** `CsvCells.checkAlteration` let a changed event id pass, on the belief that an export changes it in the same way each time. And `restore` also undid forms that pass without it, which are only guesses.

**Fix.** Event ids are checked like any other. `restore` changes only what is refused without it. `N.000` has two readings, so it is refused unless `as-written` is given.
A `user` with a fraction is refused in JSON's text too, since `"77.0"` beside `77` is one listener with two budgets.

**Cost.** A CSV producer whose event ids really are like `12.0` must give `--csv as-written`, and so must a JSON producer with such listeners.

**Not covered.** In JSON, an event id or a key such as `"2.0"` is taken as it stands: there, text is what its writer meant, and titles and versions have that form. `12.345` passes in CSV with a warning, and is now never changed.

**Tests.** `AlteredIdsTest.aCellThatIsTakenWithoutRestoreIsTheSameIdWithIt` is seeded, and failed before, as did 25 cases beside it. The three scripts and their controls pass.

# A5: risers missed the key that rose most

**Found by** a model that tested the analysts' reads and had not written them.


**How it showed.** With `lookups = "listed"`, a track that became listed within the hour, with 5,000 plays, was not among the risers. Its artist's change was 0, with an interval of 0 to 0.

**Cause.** Such a key has no count at the period's start. The counters left it out of risers, and a sum added nothing for it while `keys` still counted it.

**Fix.** It has a row with a null change, and is ranked as if its hidden counts were 0, which uses published values only. A sum that holds it has a null change. Two twins are mended
too: a sum of hidden keys alone was a sure 0, and a group's movement left such a key out and was called level.

A model that tested the fix found that a sum still left out a key that was listed only on an earlier day of the period. That is mended too.

**Cost.** A program that reads risers or sums under that setting must expect a null change.

**Tests.** `HiddenKeysTest`. The counters' reference, `Expect`, had the old omission built in, and now demands the row.

## Several periods at once

Another model that tested the reads found that a series of several periods, and movers, still left out a key that was unlisted on a period's last day: a movement of +800 read -200.
A sum went by the key's rise to tell whether it had ever been listed, and only a read of one period keeps rises. Each reading now says so itself (`Reading.shownInPeriod`).
**Test:** `norHasItsGroupAMovementFromAPeriodThatCrossedMidnight`.

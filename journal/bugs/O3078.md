# O3078: after an import and a whole restore, the first live day's sums give 503

**Found by** a model that tested the export under faults. 6.0.0 has it too.

**Promise** (guides/import.md). Imported days "are read, backed up and expired like any other".

**Steps.** Create a cluster at 20:00, import the day before, and back up after midnight. Lose every machine, abandon the day, and restore.

**Expected** the first live day's sum. **Got** 503, and `status` says that minutes "may have been lost", though the backup has them all (2 of 2 runs, and 3 with an export). An export that has not passed that day stops there. `give-up-days`, which `recover` offers, ends it. **Control:** without the import, 200 and no problem.

**Cause.** The import moves the schedule's first minute back, so the minutes from midnight to the cluster's creation are no longer `NEVER`. Their day is among the lost ones, so `View.standing` calls them `UNKNOWN`.

**Idea.** A restored day that is the lost cluster's first live one has no minutes before its own first.

**Fix.** No minute before a restored day's own first is in doubt, since a backup with other releases of that day would be refused. **Cost.** None.

**Test.** `ClosedDayTest.theMinutesBeforeARestoredDaysFirstAreNotInDoubt`.

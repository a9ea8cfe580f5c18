# L202: an outage over the eve undid a raised lateness

**Found by** a model that tested 4.0.0, and had not written it.

**How it showed.** The lateness was raised from 1h to 6h, and the cluster was down from 22:30 to 01:30. All events that had waited were `late`.

**Cause.** The new day had no plan yet, so the nodes erased by the old day's lateness.

**Fix.** The view has the settings' lateness, and the note on disk has it for the days without a plan. A node that has just started also waits a minute for the plan. That wait is all that holds before an upgrade is finalized, since 4.0.0 refuses the new field. See [ending a day](../ending-a-day.md).

**Cost.** A node that restarts into a day whose plan it does not get erases up to a minute later.

**Tests.** `HorizonTest`, `UpgradeTest.theViewShowsAChangedLatenessOnlyOnceRelease4IsShutOut`. `LedgerMachineTest.aCopyWithoutALeaderDestroysItsKeysOnTime` jumped into a day without a plan, and so met the wait. It is now two tests: one jumps into a planned day, and one has no plan but has been running for the minute.

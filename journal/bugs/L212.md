# L212: a day that was restored in part locked out a backup that had all of it

**Found by** a model that tested backups and the object store, and had not written them.

**How it showed.** After the store's part of a day was restored, the backup by hand got 409. If both shared a folder, it was skipped with exit 0.

**Cause.** A later end was taken only after a rollback, of which a cluster that is created again knows nothing. The command took one copy of each day.

**Fix.** Any later end under the same plan is taken, once archives that prove both ends are in. The command offers every checkpoint, and then the backup by hand. An earlier end is left out.

**Cost.** None.

**A changed test.** `CalendarTest.aRestoreReopensNoDayAndReplacesNoRelease` demanded that refusal. It now demands it for an earlier end, and for other digests of the same minute.

**Tests.** `ClosedDayTest.aDayThatWasRestoredInPartTakesItsEndFromAnotherBackup`, `LastCopyTest`.

# O488: the budget gave 404 after a recovery

**Found by** a model that tested backups and recovery, and had not written them.

**How it showed.** After a total loss, a restore and `abandon-day`, the budget gave 404 until midnight.

**Cause.** It asked for the plan of its last day. A cluster that was created again never plans the day that it abandons.

**Fix.** A day that has ended needs no plan. After `abandon-day --no-backup`, which gave the same 404, it is listed as unrecorded.

**Cost.** None.

**Tests.** `ControllerBackupTest.theBudgetHasTheDayThatARecoveryAbandoned` and `withoutABackupTheBudgetListsTheAbandonedDayAsUnrecorded`.

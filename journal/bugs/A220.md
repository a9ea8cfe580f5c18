# A220: after a rollback, the budget left out days and called itself complete

**Found by** a model that tested privacy and had not written the code.

**How it showed.** With three-day-old folders put back, it gave one day and epsilon 2, where four days had spent 4.05.

**Cause.** The range ended by default on the day of the old state's next release.

**Fix.** While the cluster is halted for a history that it may have lost, the range runs to the latest of the clock's day, the witnesses' and a restored backup's. Days without a record make it incomplete.

**Cost.** None.

**Tests.** `ControllerBackupTest.afterARollbackTheBudgetRunsToThePresentDay`.

# O1005: `status` said "backed up" before the earlier days were

**Found by** a chance failure of `ObjectStoreIT.foldersFromBeforeAMoveFindTheNewStore`.

**How it showed.** After a move, `Backed up` named the newest minute while yesterday was still on its way to the new store. An operator who then deleted the former bucket had no backup of it.

**Cause.** The open day and the closed days are uploaded by different threads, and the status took the newest minute of either.

**Twins.** The same held at midnight. A closed day counted as stored once its plan was listed, even in a copy that lacked its pieces. The settings and the catalogue counted once they had been written at all, however long ago.

**Fix.** The chores tell `BackupReach` what they have seen whole, and it gives the minute up to which nothing is missing. A leader checks every closed day once in a folder that is new to it, at three requests a day.

`recover` waited 10 s to hear whose the folder is, and ended well if it had not. It now waits up to a minute for an answer or a failure.

**Tests.** `StoreCareTest.aNewStoreIsBackedUpOnlyAsFarAsItHasEveryEarlierDay` and `aDayWhoseEndIsNotStoredYetIsBackedUpAsFarAsItsLastCheckpoint`. `ObjectStoreIT.aTotalLossAfterAMoveIsRecoveredInOneRun` now asserts what it used to wait for.

# S41: a day's backup did not have every audit entry

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** One token was created, and settings with four rollups were applied until the limit of [S12](S12.md) refused. After a total loss and a restore, 1,848 of the 3,000 entries were back, without the token's.

**Cause.** The limit counted entries and the backup counted bytes. An `apply-config` entry holds the whole settings.

**Fix.** The limit counts bytes too: 640 KiB in two days, which leaves the rest of the backup's 2 MiB to the orders that are never refused. `Auditing` has both figures.

**Cost.** A flood of long entries is stopped sooner. A folder of backups still has only the newest 2 MiB.

**Test.** `AuditingTest.aFloodOfLongEntriesIsStoppedWhileABackupStillHasEveryOneAndAllThatMayFollow`.

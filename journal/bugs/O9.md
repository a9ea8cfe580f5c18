# O9: a restore brought back expired days

**Found by** a model that tested the backups and had not written them.

**How it showed.** A day that had given 410 gave 200 after a total loss and a restore.

**Cause.** A new cluster has expired nothing, so it took every day.

**Fix.** That of [L9](L9.md). The command leaves an expired day out, and fails only if `--day` named it.

**Cost.** None.

**Tests.** `ClosedDayTest.aDayThatHasPassedTheRetentionStaysOutOfASuccessor`; `BackupFolderIT.anExpiredDayFailsARestoreOnlyIfItWasNamed`.

# L8: one damaged file kept a day's sound files out

**Found by** a model that tested the backups and had not written them.

**How it showed.** One flipped bit in one of 48 files made 24 keys of 24 give 503.

**Cause.** `restore` stopped at the first failure, and sent nothing if a file was missing.

**Fix.** Every file is sent whatever became of the others. Each day also has the exclusive or of its files, from which `restore` rebuilds any one of
them, the plan included.

**A first attempt** only went on past the failure. All 24 keys still gave 503, since a look-up's estimate reads tallies from nearly every shard. That
is still so for a day with two damaged files.

**Cost.** One more file a day, as large as the largest.

**Tests.** `BackupFolderIT`: `noSingleFileOfADayIsNeeded` and `aRestoreTakesEverySoundFile`; `ParityTest`; `TotalLossIT`.

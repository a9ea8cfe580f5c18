# L75: `backup` called a damaged day of 2.0.0 up to date

**Found by** a model that tested the operator's tools, as a lead. The model that fixed it reproduced it.

**How it showed.** A file of a day that 2.0.0 had backed up was damaged. `backup` exited with 0 while the cluster still had the day, and a later restore failed.

**Cause.** Such a day has no checksums, and `backup` has no key that opens it. It only looked for missing files.

**Fix.** The day is saved again, with checksums and parity, in its subfolder `checked`. The old files stay, since they may hold an end of the day that the cluster has lost. A restore tries them first, and takes the
second copy of any that fails. The cluster checks each file against the day's last release, so a mixture cannot give other counts.

**Cost.** Those days are fetched once more, and take twice the room.

**Tests.** `BackupFolderIT.aDamagedDayWithoutAManifestIsSavedAgainAndNotReplaced`.

**Two leads beside it were no bugs.**
- A restore onto a node that is leaving is [L52](L52.md), which was fixed already.
- Two damaged files in one day: while the cluster has the day, `backup` replaces any number (`aBackupMendsWhatWasDamagedOrDeletedSince`). Afterwards one parity file rebuilds one file, as the manual says. With two, `restore` takes the sound ones, names the
  others and fails (`aRestoreTakesEverySoundFile`), and reads that need them give 503.

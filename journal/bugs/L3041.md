# L3041: `admin backup` never checks the days that only the backup still has

**Found by** a model that tested the operator's tools and had not written them.

**Promise.** "Each run adds the finished days that the folder lacks, checks the others" (guides/backups.md), and "checks and mends the days that are already there" (reference/backups.md).

**Steps.** Start one node with `retention.days = 1`. Count a day, close it and back it up into a folder. Let it expire. Flip a byte in the backup's `DAY/DAY.0`, and run `admin backup`.
Flip one in `DAY.1`, and run it again. Raise the retention, and run `admin restore`.

**Expected.** The first run mends the file from the day's parity, or fails and names it.

**Got.** Both runs exit with 0 and say that the folder "is up to date". The restore then fails for both shards, and the day's top gives 503 for good. These are the days of which the backup is the last copy. It showed 2 of 2 times.

**Control.** With a retention of 30 days each run replaces the file, and the day reads as before.

**Cause.** `Backup.run` walks only the cluster's days (`contents.days()`). By reading, older catalogues and controller's files that the folder keeps are never checked either, and have no checksum.

**Fix.** Each run also checks the days that only the backup has, rebuilds one damaged file from the parity, and fails for more. A bucket's days are checked by their sizes, as before.

**Cost.** Each run reads the whole folder. Older catalogues and controller's files still have no checksum.

**Test.** `DayFolderTest`.

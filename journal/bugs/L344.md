# L344: a restore from a local copy of the store skipped every day

**Found by** a model that tested recoveries, and had not written them.

**How it showed.** It gave exit 0, and `recover` then gave the days up.

**Cause.** Checkpoints were looked for only in a bucket.

**Fix.** The restore names each such day, says to copy the folder into a bucket, and fails.

**Cost.** None.

**Tests.** `ObjectStoreIT.aReplicaThatLacksAPieceOfItsNewestReleaseGivesBackTheOneBefore`.

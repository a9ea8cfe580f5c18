# L211: restoring an old backup made the cluster delete stored days

**Found by** a model that tested backups and the object store, and had not written them.

**How it showed.** The retention had been raised after the last backup by hand. Once that was restored, two of five days were deleted from the store.

**Cause.** Everything before the cluster's first retained day was deleted, whichever history had stored it.

**Fix.** Each writer notes its retention beside its days, and a day goes only once every note has run out. See [the design](../last-copy.md).

**Cost.** One empty object for each day. A folder that only 4.0.0 wrote has no notes, so after a takeover the days that were not restored go by the retention then in force.

**Tests.** `LastCopyTest`, `StoreCareTest.aDayThatWasNotRestoredStaysForAsLongAsItsOwnClusterMeantIt`.

# L17: a damaged last entry passed for a torn write

A known limit. A model that tested replication, and had not written it, showed it with real nodes.

**How it showed.** One bit flipped in the last entry on both of its holders, or on a lone node. The entry was cut off, the copies counted as intact, and 600 of 900 acknowledged events were published.

**Cause.** Only the next record said how much of the file had been synced. Nothing spoke for the last write, nor for a last segment that was cut short or gone.

**Fix.** After each sync, and before the acknowledgement, the replica renames its `intact` mark to the number of synced entries and syncs the directory. A log that ends earlier is damaged.
Nothing within one sync can do this: a last write that arrived in part and one that was ruined later can leave the same bytes.

**Cost.** A second sync for each round of the log's writes.

**Tests.** `LogFilesTest.aLastEntryThatWasSyncedDoesNotPassForTorn` and `DamageTest.theOnlyCopyStopsAtDamageToItsLastEntry`.

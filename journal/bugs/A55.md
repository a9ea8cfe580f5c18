# A55: `/readyz` gave 200 during a long load from the node's own disk

**Found by** a model that read the core, and had not written it. It was not shown on a cluster.

**Cause.** A node that has fetched nothing for 30 s counts as ready, so that it serves reads when what it lacks is not to be had. A ledger that loads its own files fetches nothing.

**Fix.** That wait starts again while a ledger copy loads whose shard has a leader. Without a leader a load is not sure to end, and the node must still serve reads.

It also starts again while a counter copy reads its files, or gets rows of a minute that is already published. Neither counts once the copy has met trouble, and the rows are finite, so the wait ends.

**Cost.** A rolling restart waits for the load.

**Tests.** `ReadinessTest.aLongLoadFromItsOwnDiskIsNoIdleWait` and `RecoveryTest.aCopyShowsItsProgressOnlyWhileItRecountsPublishedMinutes`.

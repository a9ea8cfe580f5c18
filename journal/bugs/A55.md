# A55: `/readyz` gave 200 during a long load from the node's own disk

**Found by** a model that read the core, and had not written it. It was not shown on a cluster.

**Cause.** A node that has fetched nothing for 30 s counts as ready, so that it serves reads when what it lacks is not to be had. A ledger that loads its own files fetches nothing.

**Fix.** That wait starts again while a ledger copy loads whose shard has a leader. Without a leader a load is not sure to end, and the node must still serve reads.

**What is left.** A counter copy that takes over 30 s to catch up from the ledgers' rows.

**Cost.** A rolling restart waits for the load.

**Test.** `ReadinessTest.aLongLoadFromItsOwnDiskIsNoIdleWait`.

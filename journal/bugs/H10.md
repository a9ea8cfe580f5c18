# H10: a removal in mid-restore held up a node's other ledgers

Found by a model that tested replication and had not written it.

**How it showed.** While one snapshot's read was held up, a drained node dropped none of its other copies.

**Cause.** A removal waits for a restore, which cannot be cut short, and it ran on the one thread that tends all of a node's ledgers.

**Fix.** The copy stops serving at once, and is removed on a thread of its own. If the shard comes back to the node meanwhile, it opens after that.

**Cost.** The leaving copy's memory is missing from the node's count of listeners until the restore ends.

**Test.** `LedgerReplicasTest`.

# O210: `admin backup` failed once a day had left the nodes

**Found by** a model that tested backups and the object store, and had not written them.

**How it showed.** It gave "no node has a copy to give", while the day read well.

**Cause.** The export asked only the peers.

**Fix.** It first has them fetch the shard.

**Cost.** None.

**Tests.** `ObjectStoreIT.aDayThatHasLeftTheNodesIsBackedUpByHandAndRestoredWithoutTheStore`.

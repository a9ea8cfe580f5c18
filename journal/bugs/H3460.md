# H3460: a half-written copy counted twice against the disk

**Found by** a model that read `DiskGuard`. It was not shown on a cluster.

**Cause.** A copy from another node claims all its bytes until it ends, while those that it has written also leave the free space. Near the end of a large copy, the counters' checkpoints could be refused on a disk that had room.

**Fix.** Copies and scratch files give their claim back as they write. Short writes, and copies from the object store, still hold theirs to the end.

**Test.** `SnapshotReserveTest.theWrittenPartOfASnapshotDoesNotCountTwice`.

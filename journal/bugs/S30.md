# S30: a split's first state counted its archived ids as memory

**Found by** a model that tried to break the fix of [A7](A7.md), by reading. A unit test confirmed it; it was not shown on a cluster.

**Cause.** Only a ledger's own snapshots said how much of them is archived ids. A child that had to read its seed, as after a restart, asked for the memory of the whole file, and could be put off although it fitted.

**Fix.** A seed has the same note (`ArchivedBytes`).

**Test.** `LedgerMachineTest.archivedIdsOutlastASnapshotAndASplitAndTakeNoRoomInALoad`.

# N3254: listeners could stay in memory 30 s past their erasure

**Found by** a model that [read the speed work](../privacy-review-7.md). It was not shown on a cluster.

**Cause.** `HeadStart` holds slots before a node's first view, and `Inheritances` holds them for a child that may never load. Both let go after 30 s, and neither looked at the horizon meanwhile. Files were erased on time.

**Fix.** Both drop whatever has listeners of a day that is over, within half a second. The shard then opens its slots from its files.

**Tests.** `HeadStartTest.aCopyWhoseListenersAreDueForErasureIsDroppedAtOnce`, `InheritancesTest.slotsGoAtOnceWhenTheirDayIsErased`.

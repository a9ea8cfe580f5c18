# H2651: a split of large shards stalled every producer

**Found by** a model tester of 6.0.0, after a run on 258 servers had shown waits of 13 to 18 s at each minute's end.

**How it showed.** With no fault, a probe waited 3 to 4 s on one machine when three shards of 600 MB split.

**Cause.** The child elected a leader by a timer, and then read its listeners from files, although the same node had them in memory. Every batch needs every shard.

**Fix.** The child takes its parent's open slots and its lead, and its batches wait for that. A node takes part in one split for size at a time. [splits.md](../splits.md) has the figures.

**Cost.** For up to 5 s a new child may keep slots beyond its share of the memory. Shards grow twice as large before they split, so a cold successor has more to open.

The tester's script now passes, but proves nothing: its shards of 700 MB wait for their turn under the new limit, and none split. The figures come from the same case with larger shards.

**Tests.** `SplitSlotsTest`, `SplitWithoutStallTest`, `ChildsElectionTest`, `InheritancesTest`, `LeadPlannerTest.oversizeShardsSplitEveryMinuteButOnlyOneOnEachNode`.

# L2903: before `finalize`, events were acknowledged after `abandon-day` and lost

**Found by** a model tester of 6.0.0.

**How it showed.** All nodes ran 6.0.0 at level 5. Two nodes of a sound shard were cut off just before the order, and acknowledged about 300 events after it. This is what was left of [L720](L720.md) and [L1073](L1073.md).

**Cause.** `Fencing` and the commands left the fence and the carried trouble out by the cluster's level, although every node could read them.

**Fix.** Both hold at every level. While a node runs 5.0.0, which has no fence, a write-off is refused and names it.

**Cost.** Such a node must be upgraded or stopped first. In cells, a write-off may leave a field in the roster that 5.0.0 cannot read, until the silent nodes report again.

**Test.** `FencingTest.theFenceStandsBeforeAnUpgradeIsFinalized` and `aNodeOfRelease5HoldsTheOrderUpAndIsSentNothing`. They replace a test that demanded the order without a fence.

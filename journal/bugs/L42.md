# L42: a node that only stored a new shard kept its listeners in memory for good

**Found by** the model that fixed [A7](A7.md). After a growth from three nodes to six, a file of ids was still open a minute after its day was erased, in one run of two.
That run's cause was not traced; this one was found by reading, and fits it.

**Cause.** A split hands the child's first state over in memory. It was dropped once the child had loaded or left the node. A child that only stores does neither, so its listeners were
never erased, and their memory was in no total.

**Fix.** The state is dropped once the view says that the child only stores here. A later load reads the seed.

**Cost.** None.

**Test.** `SplitsTest.aChildThatOnlyStoresHereGivesBackItsListeners`.

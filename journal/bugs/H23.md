# H23: a counter shard that had lost a closed day never moved

**Found by** reading.

**Cause.** A shard was balanced, or moved off a full node, only if each member held every closed day.

**Fix.** It is enough that all members are up and lack the same days. On three nodes whose archives of a day were deleted, a fourth then got its 36 copies.
A shard stays while a member has a damaged file of such a day: its sound parts are still read, and cannot be copied. A drain moves it even so.

**Cost.** One more flag in a node's report.

**Tests.** `CounterPlannerTest.shardsThatHaveLostADaySpreadToANewNode` and `butNotAtTheCostOfWhatIsLeftOfThatDay`.

# H261: added nodes took no ledger that lacked the memory to load

**Found by** a model that tested 4.0.0, and had not written it.

**How it showed.** On the day of an upgrade from 3.0.0, `status` said "add nodes". Three were added, and held no ledger after 130 s.

**Cause.** Only shards whose copies are all ready are balanced, and such a copy never is.

**Fix.** The planner moves it as it moves a copy off a filling disk.

**Cost.** None.

**Tests.** `LaggingCopiesTest.anAddedNodeTakesCopiesThatLackTheMemoryToLoad`.

# A3115: a watch lost its backlog after midnight, unmarked

**Found by** a model tester of the fix of [A2701](A2701.md).

**How it showed.** A watch ended at 23:57, and its backlog came at 00:05. The day's total stayed 2,000, `good`, for 4,000.

**Cause.** A total went by its own release, and a day's last total has no later one.

**Fix.** That total goes by the releases until its events would be late.

**Cost.** On a day with a watch list, a node ranks the day's last release anew in each of those minutes.

**Tests.** `WatchedBacklogIT`.

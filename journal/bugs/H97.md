# H97: a saturated node ran out of heap

**Found by** a scaled day on nine one-core, 4 GiB machines. One exited after 3.5 minutes, and left no dump.

**Cause.** Leaders slow down only for the followers that a majority needs, so nothing limited the debt of the third copy. Its file upkeep ran at the lowest priority, and could raise itself only between
rounds. A checkpoint needed heap for a slot's whole tail, so a late one was large, which made it later still.

**How that was found.** Three local one-core nodes whose threads all ranked alike stayed near 120 MB of live heap under the same load. With one node's upkeep thread given only idle time, that node
reached 506 MB after full collections, of an old generation of about 620. It did not exit within the run's 7 minutes, so the exit itself was not reproduced. A dump of 436 MB held:

| MiB | What |
|---|---|
| 142 | Effects that were in no file yet |
| 66 | One checkpoint's ids. Another 62 were in arrays that only threads' stacks held. |
| 47 | Filters of the runs that no checkpoint had taken in |

The first guess, effects kept for slots that open in the background, held 8. Leading the controller was not needed.

**Fix.** A copy whose debt is beyond what the throttle allows works it off before it applies more, so entries wait in its log. Another thread raises the upkeep's priority.
Producers' requests, cached log entries, unwritten effects and effects kept for openings had limits for each shard, which with 24 copies add up to more than the heap. `HeapShares` now limits each for the whole node.

**Test.** `StarvedUpkeepTest`. The limits on requests, cached entries and openings have no test of their own.

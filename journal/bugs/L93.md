# L93: a counter's move could delete the last copy of a day

**Found by** models that read the fix of [O37](O37.md) and the planner, and had not written them.

**How it showed.** In tests of the planner and of real counters. A move dropped the only copy of a shard that had been given up and had come back. It also ended on a successor's report from before
the shard was wanted again, from before that node had deleted an earlier copy, or from before the newest release. One attempt on real processes, which put the file back on a stopped node, lost nothing on the old code either.

**Cause.** Successors call themselves complete without a day that was given up, and nobody asked the copy that was leaving. The planner also took any report of the last three heartbeats, under whatever view it was made.

**Fix.** A move ends, or drops a copy, only on reports made under a view with the shard's present holders and days (`CounterDuties`). The successor must have saved the controller's newest release.
A running node that holds a day which was given up stays a holder until its successors have it. A node that was silent meanwhile hands that day over before it deletes its folder.

**Cost.** A move can take one more heartbeat, and a counter's report has one more field. A damaged archive of such a day holds up its node's drain until scrubbing has reached it, and stays on a former holder's disk until the day expires.

**Tests.** Three cases of `GivenUpShardsTest`, `CounterPlannerTest.aMoveBackDoesNotEndOnAReportFromBeforeTheShardLeft` and the one after it, and `HandoverTest.aShardThatWasGivenUpIsHandedOverBeforeItIsDeleted`.

# G14: one kill just after a spike stopped a shard for 13 to 41 s

**Found by** stressing three one-core nodes of 3.0.0.

**Cause.** Followers applied at the lowest priority, so a saturated leader acknowledged far more than they had worked off. `status` showed nothing of that debt, and a takeover had to pay it.

**Fix.** A growing backlog gets the priority of verdicts, and one over its limit slows the intake (`Throttle`). `status` and the metrics show it. [Recovery](../recovery.md#admission) has the choices and the waits.

**Tests.** `ThrottleTest`, `PeerCapacityTest`, `CountingBacklogTest` and `FullNodesTest`. `bench/run recovery --faults kill_saturated` times it.

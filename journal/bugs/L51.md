# L51: the runbook for a lost controller deleted days that only a returning node had

**Found by** a model that followed the runbook and had not written the code. It is a twin of [L12](L12.md).

**How it showed.** The survivor had missed a day. After `replace` and `abandon-day`, a node that returned intact kept its copy of the controller, but its drain deleted its 48 archives of that day. The documented way back was then refused, as the node had left the cluster.

**Cause.** A move ends when the successors have every day that the controller knows.

**Fix.** A shard that has moved away is not deleted while it holds a retained day that the controller has no record of. A drain waits while its node holds such a day, or is silent and may, and `status` says so.

**A failed attempt.** Letting `declare-controller-lost` take a node that has left passed the finder's script, but only because that node became a second cluster: the others refuse a node that they have removed.

**Cost.** Such a shard takes its disk space until that day is restored or expires. Without a backup of that day, a dead node's drain needs `give-up`.

**Tests.** `ShardDirectoryTest`, `CounterPlannerTest.aDrainWaitsForADayThatTheControllerLacks`.

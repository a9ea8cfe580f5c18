# H37: a fault that began while another node restarted stopped their shards

**Found by** the simulation's ordeals, written by a model that had not written the replication.

**How it showed.** One node was stopped cleanly. Before it was back, another's disk began to fail writes, or its port to drop calls. Their common shards had no leader until that was mended.

**Cause.** The restarted replica must hear from both others, since it cannot tell that its own disk is old. It could hear only by asking, and only a running replica answered.

**Fix.** A replica that answers no call brings its standing to the others' gates (`Testifier`, `Testimonies`). The gate's rule is the same; a testimony only stands in for an answer.

- It quotes a random challenge that the gate drew since it last closed, so it was taken after all that the restarted replica may have forgotten.
- A replica whose run has failed tells where the run ended. It has voted and acknowledged nothing since, so that is what it would answer had it hung there.
  It leaves out proposals that it had not synced: those were acknowledged neither by it nor, if it led, to anyone.
- The gate uses testimonies only if it would otherwise wait, and if all voters are then heard. `declare-dead` and the choice of voters never see them.

**Second fix.** If the failing node's process had restarted too, it had no run to tell of. It now reads its files without changing them, and testifies what a start on them would answer (`StoredReplica.standing`).
It says nothing unless its mark is intact, its vote can be read, and its log is whole as far as the mark says. To call itself empty would be simpler, but would lose entries if the other disk were old.

**Third fix.** The shard still waited if the failed replica alone had the newest synced entry. The restarted replica cannot tell "I never had that entry" from "I acknowledged it and my disk is old", since the three disks are the same.
But a failed leader's memory is not: it knows whether it committed the entry. It now leaves out the proposals of its own term beyond its commit index. A later leader could commit those only with an entry of its own, which another member would show.

**What is left** is a stated limit: the failed replica was a follower, or its process has restarted too, so that only the disks can speak. `admin declare-dead` is the way out.

The same holds for a power cut that one node does not survive. [Neither the store nor other nodes can vouch](../restart-gate.md#why-nothing-can-vouch-for-two-disks-after-a-power-cut) for the two disks that are left.

**Cost.** Two small calls every 0.7 s from a replica that nobody calls.

**Tests.** `OrdealsTest`, now on all its seeds; `FaultDuringRestartTest` on Ratis, where the returning disk is old; `TestimonyTest`. `theyDoSoIfOnlyTheFailingDiskHasTheNewestEntry` shows the third fix.
On three real nodes under heavy other load, verdicts came again 22 s after the restart with failing writes, and 34 s with dropped calls.
Where the failing node had restarted too, none came in 50 s before the second fix. After it they came in 11 s, and the count was exact.

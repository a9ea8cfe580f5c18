# L76: an election in mid-move can give a group two leaders

**Found by** a model that reviewed the fix of [H56](H56.md) against Ratis's code, and had written neither. 2.0.0 has it too.

**How it showed.** A ledger moved from {a, b, c} to {a, b, d}. Delays let only a and d get the joint entry, and one of them was elected. The network then split {a, d} from {b, c}, and both sides acknowledged events.
In two runs, 34 and 46 events that were `counted` were in no release, and `status` showed nothing. Without the election nothing was lost.

**Cause.** The first entry of a new leader of Ratis 3.3.0 (`LeaderStateImpl.StartupLogEntry`) holds only the new voters, even if the joint entry is not committed. That is safe only if each old majority meets each new one,
which a swap breaks. The restart gate assumed it too: it goes by the voters of the newest log. The simulation's model of Raft kept both sets, as the paper does, and no test held Ratis to that.

**Fix.** `RatisInjector.keepOldVoters` puts the old voters back into that entry, before it is logged or takes effect. Ratis then ends the change in its usual way, once the entry is committed by both sets.
This holds for every change through the log, the controller's too, and for a joint entry that 2.0.0 left. `declare-dead` and `declare-lost` write no joint entry, and are as before.
The usual way also removes the leavers' appenders, so the fix of H56 is gone and its test stays.

Changing one voter at a time was not chosen. It would not cover a joint entry of 2.0.0, and would give each move a state of four voters, which `VoterRule` and the controller do not expect.

A log in which 2.0.0 has already dropped the old voters too early looks like any other. Hence the upgrade's step to let moves end first.

**A twin.** A follower of Ratis forgets every change of voters from a batch's first entry on. If it holds the whole batch, as when one that timed out arrives after its repeat, its log keeps the later changes, and it
goes by voters that its log has replaced. `Inbox` passes such a batch on without its entries. This was found by reading, and shown only with hand-made messages.

**The model.** It already began a term as the product now does. It now also sends leavers nothing once the change ends, as in Ratis.

**Cost.** A leader that is elected during a change needs most of the old voters for one more entry, as it did for its election. A sole voter that loses its first newcomer in mid-change elects itself again and again until that one is back.
The fix sets two more private fields of Ratis.

**A failed attempt.** The first version stood aside once it had changed the entry. When the append then threw, Ratis wrote the entry again as it stepped down, without the old voters.

**Tests.** `ElectionDuringMoveTest` runs on Ratis and on the model; its three moves fail on Ratis without the fix. So does `LateBatchTest` without its own.
On processes, the side of the new voters acknowledged 90 events beside the other's 300 before the fix, and none after it.

**Seen on the way.** Ratis does not let a voter that is leaving stand, which was [H58](H58.md).

# N14: a ledger without a majority erased no listeners (partly fixed)

**Found by** a model that followed the runbook and had not written the code.

**How it showed.** One node of three ran on. Two hours past midnight plus the lateness, its log still held a listener's event. With all three running, it was erased.

**Cause.** Erasing was only an entry in the log, which needs a leader ([N9](N9.md)). A lone copy cannot simply drop the listeners: the end of its log may be acknowledged
without its knowing, and judging those entries takes the listeners' caps and ids.

**Fix.** A copy without a leader *folds*: it applies its whole log apart from everything else, forgets the days that are over, and keeps the result in place of its snapshot and log
(`Folding`). The fold keeps the log's last position, the vote and the `intact` mark, so it stands for the log in Raft's arguments. Ratis would take it for committed, so Ratis does not run on it.
It is replaced by any later committed snapshot. Otherwise the folds hold one round of Raft of their own (`FoldElection`), and the result is used only once a majority holds it.
The time comes from most of a group's clocks, carried on by the monotonic clock (`Horizon`). [Replication](../../docs/replication.md#erasing-without-a-leader) has the rules.

**Designs that were dropped,** all on paper.

1. *Delete the copy, or erase only what is known to be committed.* Both can lose acknowledged events.
2. *Replace each entry by its rows.* After midnight an entry also changes the open day's listeners, in a way that depends on the erased day's ids.
3. *Run Ratis on the fold.* A member with another end of the log could be elected, and counters would see two histories.
4. *Let the replica count as emptied, and keep the fold for `declare-lost`.* A partition across the horizon would no longer heal by itself.
5. *Go on from the newest fold once all voters have folded, with no votes.* Counters could take its rows while one disk held them, and emptying that disk would fork the history.

**In the ledger that judges once,** which nodes do not use by default yet, erasure destroys [a day's keys](../ledger-files.md), and needs no fold, memory or room. That also makes it safe without a controller:
`RememberedHorizon` keeps the lateness, the groups and the last trusted time on disk. After a restart the node erases on time if most of a group's clocks answer. Alone, it goes on from that time by its uptime, and so is late
by its downtime and up to a minute for each restart. `KeyErasureTest` and `RememberedHorizonTest` show it.

**What is left** in the ledger that judges twice.

- A node that has had no controller since it started opens no ledger, and so erases nothing. Alone, it cannot erase on time without trusting its own clock: a restart after the horizon
  looks the same as one before it with a clock that is ahead. Erasing late was tried, as below.
- A copy does not fold a split that it has not applied, unless its node has the child's state ([H89](H89.md)), since the child's first state would be lost. Nor does it fold without the memory or the disk for it.

**An attempt that was not kept: erasing without a controller.** After 8.4 s without a view, a node folded its ledgers' files without opening them. Its time was that of most of the shard's clocks, or else the log's last time plus its uptime.
On real processes a restarted node then erased, and not early although its clock was three days ahead. Four recoveries, run once each, gave counts within the noise. But:

- It erased up to two days late, since a log without the next day's rules must assume the longest lateness. Each restart began the wait again, and a shard of one voter never erased.
- A cluster whose nodes start some seconds apart after the horizon then goes through the folds' election, with all of its stalls. A model that tested it, and had not written it, stalled a shard in 3 of 3 cold starts after a split, which healed without the change.
  With the fix of H89 that case healed in 2 of 2.
- Nobody had tried a fold that races with the ledger's opening, or a kill during one. A fault there could lose acknowledged events on an ordinary start, which is worse than erasing late.

From reading the code, a running node with an old view folds by the last lateness that it knows, even if that was raised meanwhile.

The stalls that folds brought are [H79](H79.md) and [H89](H89.md).

**Cost.** Nothing on an event's way. A folded copy comes back by copying a snapshot, where it would have taken entries. Folds that restart give counters no rows until the shard goes on.
A shard that has folded stops if too few of its copies can fold, until they can or `declare-lost` names the fullest. A snapshot's label has one more field, in folds only.

**Tests.** `LoneCopyErasureTest` and `LedgerMachineTest`, whose cases for the restart without a controller, the split and the memory are expected to fail (a full disk has none); `FoldTest`, `FoldSoakTest`, `HorizonTest`, and `LeaderlessErasureIT` on real processes.

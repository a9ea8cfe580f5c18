# The restart gate

## The problem

Raft assumes that a disk never forgets. Ours may be emptied, damaged or replaced by an old copy. In the first trials, one
old disk per group made the logs diverge in 7 of 12 Ratis groups, and lost commits in 12 of 12 SOFAJRaft groups. A ledger
that forgets can exceed a listener's caps, or put the same noise on another count.

Those trials also gave the cure for fixed groups of three: on every start, ask both peers for their term and last entry,
and treat the maxima as a floor. They left out snapshots, changes of members and groups of five. Each needed more.

## What was added, and why

**Which members count.** The disk's idea of the members may be old. The controller's may be a change behind, because it
learns of a change after the group commits it. Requiring a full answer from both sets was the first plan, and it fails in
the commonest case: a dead member is replaced, everything restarts before the controller hears, and the group waits for
the dead one for ever. So the newest log among the answers decides whose answers are needed, and of the caller's members
only a majority must answer.

**Three answers out of four are not enough in a group of five.** The first design said they were. Let F acknowledge an
entry to the leader L, restart empty, and ask the three nodes other than L, none of which has the entry. L then reaches G
and commits on {L, F, G}, though only two hold it, and F can help elect a leader without it. Options:

| Option | Cost |
|---|---|
| Always hear all four | A group of five would bear no more than a group of three. |
| Always hear the leader | After a power cut with one node dead there is no leader, and never will be. |
| Always push the others to a new term | An election at every restart. |
| **Hear all, or the leader, or else push to a new term** | An election only when no leader can be heard. |

This was found by reasoning, and no test stages that exact interleaving; the tests cover the rule and the recovery.

**Two emptied disks must stop the group.** With the plain rule, two empty replicas take their floor from a lagging third
and carry on, having lost entries in silence. Each replica therefore keeps an `intact` mark, written when its gate first
opens and removed before any damaged file is touched. Every majority must include an intact replica. An old copy of a
disk has the mark too, so two old disks still pass unnoticed; only the counters' hash chains and the witness catch that.

**Birth.** All-empty could be a new group or a total loss. The caller says which is possible, and every member must answer
and show that it has never run. The price: a member that dies before a group's first start blocks it until the operator
steps in. A majority would do for liveness, but then one emptied disk, one member that never started and one that is down
would restart a group that had run.

**A restart within the process remembers.** Snapshots are installed by restarting the replica. If that needed both peers,
a lagging follower could never catch up while the third member was dead, which is when it matters. So such a restart keeps
its own position as its floor.

**A sole member sends no vote requests**, so a gate in the transport never sees it stand. A disk from the time when its
node was the only member would elect itself. Elections are also paused while gated.

## Bugs found by the soak test

About 2,400 rounds of up to three overlapping faults never lost an acknowledged entry. Groups did get stuck:

| Symptom | Cause | Fix |
|---|---|---|
| No leader, with everyone up | Ratis refuses to vote for a candidate that the voter's log does not name yet. An ordinary lagging member is enough. | The vote is cast under a known member's name, once per term. |
| A replica never finished closing | Ratis joins its cache eviction thread while holding the lock that the thread waits for. | Stop that thread first. |
| Two members each waited for the other | The floor came from an uncommitted entry that was then lost. It was asked for again only when no leader was known, and Ratis never forgets a leader while elections are paused. | Always ask again while below the floor. |
| A newcomer made no progress for 40 s | Probably the copier's 60 s time-out on a source that had restarted; it was not reproduced. | 10 s, and the source checks its snapshot in the background. |

Two more groups stopped in an early run whose report was lost to the deadlock. Their seeds passed after the first two fixes.

To check the tests, three bugs were planted in turn: no gate, votes below the floor, and no borrowed name. `GateTest` caught each.

## What is still open

- In a group of three with one member dead, a second restart stopped the group, until groups learnt to [shrink](dead-member.md).
- A vote that only the candidate knows of could be given twice, if the voter's disk is rolled back, and the candidate is
  both silent and still counting votes after the voter has restarted. It needs a group of five. [Since fixed](bugs/L27.md).
- A damaged last entry of the log, or a blank sector in its last write, cannot be told from a torn write. Other copies cover it; a one-node cluster loses it. [Since fixed](bugs/L17.md).
- The soak test stops nodes by cutting their network and closing them. Power cuts are imitated only by editing files.

## Why nothing can vouch for two disks after a power cut

After a power cut that one node of three does not survive, its shards wait for `admin declare-dead` ([H37](bugs/H37.md)). The question for 7.0.0 was whether the store, or other nodes' records, could give that word. **They cannot, unless every acknowledgement waits for more than a majority.** A model worked this out, and no other has read it yet.

Take replicas `a`, `b` and `c`, of which `a` leads, and two histories.

| | The first | The second |
|---|---|---|
| Entry 100 | Nobody has written it. | `a` and `c` sync it, and its events are acknowledged. It has not reached `b`. |
| Then | The power fails. | The power fails, before any other message has arrived. |
| `a` | Returns with its disk | Returns with an image of its disk from just before entry 100 |
| `b` | Returns with its disk | Returns with its disk |
| `c` | Is dead | Is slow to return |

The second is within the fault model: one disk is old, and one node is away. In both, the disks of `a` and `b`, those of all nodes outside the group, and the store hold the same bytes, and `c` is silent.
So any rule that reads only those does the same in both. If it goes on, it loses entry 100 in the second. If it waits, it waits for ever in the first.

| Assumption | What dropping it takes | Why not |
|---|---|---|
| Nothing but `a` and `c` knew of the entry when it was acknowledged. | Each acknowledgement waits for a third record: on `b`, on a node outside the group, or in the store. | With `b`, every slow follower delays verdicts, and a dead one stops them until a record elsewhere leaves it out. That is another replication protocol. An outside witness needs its own quorum and gate, and a cluster of three has none. The store is optional, and may be down. |
| An old image looks like the original. | A counter outside the disk that every sync raises, as in a TPM | Such counters are far too slow, and most machines have none. A copied *folder* is noticed already, but an image of the whole disk is not. |
| The rule reads only the cluster. | Producers show their receipts. | A producer that has gone shows none, and silence proves nothing. |

**Records that lag only narrow the gap.** Suppose that each node tells the others, or the store, every second how far its disk has come. An image older than that record is then found out, but one from the last second is not.
And if `b` was cut off or down before the power failed, its record is as old as that. Going on would turn a wait into a silent loss in those cases, which weakens the gate. It was not built.

So the operator's word stays. It adds the one fact that the cluster cannot have: that nobody has put an old image back.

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

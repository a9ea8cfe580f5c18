# Raft's invariants on real Ratis

**The problem.** The simulation checks a model of Raft, which follows the paper. Ratis did not, in one place, and a group got two leaders ([L76](bugs/L76.md)). The soak test ran on Ratis, but
only compared the copies' lists at its end. So it saw a fault only if that had also cost an acknowledged entry.

| Option | Verdict |
|---|---|
| Poll each replica's status for two leaders of one term | Misses whatever passes between two polls, and sees no log. |
| Compare the logs on disk after each round | Snapshots have purged most of them by then. |
| Assertions inside the replica | A replica knows only its own log. |
| **Read what leaders send** | Chosen. Every entry goes out with its predecessor and the commit index, so the messages hold the whole history. It needs no change to the product. |

`RaftAudit` does that, and [the manual](../bench/faults/README.md#the-soak-test) lists its checks. `RaftAuditTest` shows that each one fires.

**The paper's invariants would rarely catch L76.** They break only if the network then parts along one particular line. So the audit also has the rule that L76 broke: a leader drops the old voters only
after it has committed the joint entry.

**The old faults hardly ever reached that state.** Of about 160 terms in the five older soaks, one began with a change half done. So a new soak holds the joint entry back from most of the old voters, and then
takes the leader away.

| `electsLeadersInMidMove`, seeds 1 to 3, groups of 3 and 5 | Result |
|---|---|
| As the product is | All 6 pass |
| Without `RatisInjector.keepOldVoters`, L76's fix | All 6 fail within 15 s. Seed 1: "the leader of term 5 dropped the old voters before it had committed (t:4, i:158)" |

**A failed attempt.** The new soak first stopped replication before the move began, as `ElectionDuringMoveTest` does. Under load the newcomer then never passed its restart gate, since the entry that it had to reach could not
commit. Replication now stops when the joint entry is written.

The audit found no other breach.

**Power loss.** The simulation cuts the power under its own model of Raft's files, and `DiskFaultsTest` under a stand-in for them. `SnapshotPowerLossTest` does so within every sync of the real replica's log, label and manifest,
with a ledger's linked files in the snapshot. It found nothing.

# Faults under load, on real machines

## The problem

The fault checker kept every event, so it could send a few thousand a second. At the rates that the product is for, a restarted node took minutes to
come up, one slow disk held acknowledgements for 8 s, and shards were seen without a leader for 9 and 22 s while a majority of their nodes was up.
[The results](../journal/earlier-results.md#faults-under-load) have the last run. Three shorter ones before it found what follows.

## Measuring

Five clusters of six ran side by side and were struck at the same moments, so that one strike gives five samples. Two mistakes cost the first run:

- **One client cannot load a cluster.** It has one batch in flight for each shard, and shrinks it when answers are slow. Two of three clusters stuck at
  150,000 to 300,000 events a second for minutes. With four clients the same machines cleared backlogs at 820,000.
- **The checker's own reads** scan every key, and took a tenth of each core once there were millions. Beside a bulk load it now reads a tenth as often.

What the clusters hold was taken from the one that the lone client did not limit: 555,000 to 585,000 a second with a p99 of 1 to 2 s. The same machine's speed varied
from minute to minute, so "60%" is rough.

Two overloaded fleet runs had failed the last minute's count check. The books ignored a batch until all its shards had answered, although most of it was
counted. They now keep such events as doubtful, from their own minute on, and a count may hold them. With half the shards stopped on purpose, 122 events on sampled keys had been counted without a verdict,
and in the last run 3,063; the old check would have failed both, and no count passed its new bound.

## A slow leader

| Rule | With one disk at 30 operations a second |
|---|---|
| Give way after 5 s without a prompt verdict, away from the minute's end, to a node that has not been strained for 20 s | Acknowledgements waited 8.3 s, in an earlier run on nine machines |
| [Give way above an average of 80 ms](../experiments/sluggish-leader) | Not tried. Without any fault it piled the leads up. |
| **Give way after 1 s, at any time, to a copy that has applied the leader's log and is at ease** | The hand-over came 1.4 to 2 s after the fault, and took 0.1 s. |

Three details mattered. The successor is compared with the *leader's* log, since a follower with a slow disk has applied all of its own. The leading thread asks, since the
upkeep waits for the same disk. And a node rests after it has *given a shard away*, not after any strain: at 1 s, every failover strains everyone. A rest of 20 s before it may relieve
another left a slow leader in place for 25 s, and is now 5 s at first. On 24 saturated servers that made 146 offers in 8 minutes, and one shard changed hands six times. So the rest now grows fourfold with each relief,
and a successor must have been at ease for 10 s, not 3. That has not run on real machines. Leads cannot pile up beyond the shards that a node decides.

It does not help while the shard's other deciding copy is still loading. Then waits reached 28 s.

Copies do not move by speed. On a saturated slow node, applying entries was about a fifth of the processor's time, and the network, the kernel, the compiler and
the counters the rest. Unloading one of its four shards would gain about 5%.

## Shards without a leader

| Seen | Cause | Now |
|---|---|---|
| 35 s, with all three nodes up | One member was still left out, and the leader's disk was slow. It fell silent, as designed. But its successor needed its vote, and syncing that took longer than a round of voting, so the terms went from 4 to 18. | A leader of two voters does not fall silent. An election that needs a slow disk's vote can still go round like this. |
| 12 to 38 s, after a pause, a cut or a power loss | In most cases a peer that had restarted minutes before was still loading. In one, probably, the other deciding copy was still applying what it had missed in a pause, while `status` showed it as `up`. | Open |

The earlier 9 and 22 s, and the stall of 25 s that came 32 s after another node's restart, left no logs. They fit the second row: a majority was up, and none of it had the state.

The stall 15 to 30 s after a restart was not traced in its own runs. It fits the return of the lead to a node that keeps up as a follower but is too cold to lead, which
now lasts a second before the lead goes back. Such waits were still seen, of up to 4.3 s.

## A slow return

A node that had been away for 15 s needed 50 s and more to vote again.

| Cause | Cure | Alone, it gained |
|---|---|---|
| Under load some shard takes a snapshot every few seconds, and its log went with it. The returning node copied whole snapshots. | Entries outlive a routine snapshot by a minute. | With an early form of the next row, the logs caught up in 27 to 31 s. |
| TLS ran without the AES instructions until the compiler got to it, at 27 MB/s on a fast core. | The options compile the cipher at once. | Not measured apart here |
| Each node replayed four shards side by side. After a power cut, none had a leader until nearly all were done. | Those that a node should lead load first. | Not shown. With 0.3 to 0.6 GB a node and without it, a power cut took 79 s to over 160 s. The run with it had more than twice the state. |

What is left is the JVM's start, 8 to 13 s on these machines, and the replay. A log may be 1.5 times its snapshot, which at this load is minutes of events, and a cold core
replays them little faster than new ones come. Shorter logs would cost snapshots all day.

A restart under load took longer than the 14 s after which a member is [left out](dead-member.md), so most were. A node that answers now gets 42 s. Ratis takes a member back only once it has caught up. Until then a
second fault stops the shard until that node returns, or the operator acts. Ratis's listeners could be made voters at once, and were not tried.

## What the last run left open

- **Loading has no bound.** After the power cut, three nodes were killed by the kernel at 3.8 GB while they loaded and replayed. The guard on memory refuses events, and stops no load.
- **A replica's files were recovered at the lowest priority**, behind counters and loading replicas. That took 55 s in the second fault, while its group waited for its vote. It is now urgent; the last two faults had an earlier form of that.
- **Disks of 8 GiB filled** while releases were withheld for minutes. The extra minute of entries is part of that, though it is given up first.
- The checker blamed a wait on the fault before it too, if its events had been due just before the next strike. It now cuts each fault's waits at the next.

## Moves for memory

When every node of a cluster neared full together, the planner began 63 moves at once on saturated cores, towards nodes that were only a little less full. A copy now moves for
memory only to a node that keeps another sixteenth of its memory free, and one ledger copy or two counter copies at a time. Only the planner's tests have seen this.

## Found by the soak test

Both left a group stuck after a member had just been taken back, and neither lost anything.

- Ratis closes a replica that hears no leader while its log leaves it out. The restart then could not read how far it had been, and waited for a peer that had died.
- Ratis does not raise the term of such a replica, so the others' gates could not fence it. The gate now does that itself.

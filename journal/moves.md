# Moving and splitting shards

## The move that never finished

`MembershipIT` drains three nodes and adds one within 3 s. In one run of four, three newcomers stayed at "catching up to
entry N" for good, while releases went on.

The first guess was a node that is given a shard again just after removing its copy. The failed run's files refuted it:
one stuck newcomer had never held the shard, and every newcomer's vote file still showed term 0, so no leader had
ever reached it. Reading the code for a leader that stops talking found nothing. Three copies of the test at once all
failed, and a thread dump showed the cause at once: the leader was still trying to add another node, which had been
drained a second after it was chosen.

Ratis allows one change of members at a time, and gives up on a silent newcomer after a time-out. But it looks at that
time-out only when the newcomer answers, or when the leader has had nothing to commit for an election time-out. Under
load neither happens. So any move whose new node died or was drained blocked all later moves of that shard, until the
next change of leader. The soak test had missed it, because its moves always kept their target.

The appender now makes Ratis look after each failed heartbeat to a newcomer. `MembersTest` stages the case and fails
without the fix, and the soak test now calls moves off.

A move can be called off just after its group has committed it. The group then has a member without a copy until the next
change, a few seconds later, and bears no second fault meanwhile. Letting every live newcomer finish would close that gap,
but a drain would then no longer end a move that cannot finish. It was left as it is.

## Growing from 3 nodes to 100

A shard splits only at a seal, so 6 shards need five minutes to become 192, whatever else happens. The question was what
to do between the seals.

| Order | Verdict |
|---|---|
| Split until the shards are narrow, then move (the first planner) | Each of the three old nodes runs 192 Raft groups, and gets no relief for five minutes. Not run. |
| Split while a node has fewer than 12 copies | On paper the old nodes stay full to the end, and most new ones idle until the fourth minute. Not built. |
| **Move while any move evens the nodes out, and only then split** | Chosen. No node holds more than 10 copies on the way (`PlannerTest`), and a split mostly finds one shard on its node. The price: half of the state moves again after each of the first doublings. |

The first planner limited only what a node fetches. With 97 idle newcomers, all 128 counter shards would have been read
from three nodes at once. Senders now have a limit too.

Four runs took 3 nodes to 21, on one shared machine and under the checker's load. Each ended with 48 ledger shards and no violation.

| Load average, on 18 cores | From the first new node to settled | Worst release lag | Longest wait for acknowledgements | Reads that no retry mended |
|---|---|---|---|---|
| About 100, later 235 | 3.1 min | 3.3 s | 2.9 s while growing, 8 s later | 0 |
| 100 to 150 | 3.5 min | 2.9 s | 11 s | 100 |
| Up to 200 | 4.0 min | 1.3 s | 12 s | 103 |
| About 220 | 4.0 min | 2.4 s | 12 s | 103 |

In the quietest, the first 15 ledger moves and about 330 counter moves took some 20 s, with 4 to 6 and about 20
under way at once. After each later split, the moves were over within 10 s. The rest was waiting for the next seal. From
that, 100 nodes should all hold counters after one minute and ledgers after four, and be settled after six or seven.

In the three busier runs, shards had no leader for up to 12 s while 18 JVMs started. The likely cause is starved newcomers
that won and lost elections: one shard reached term 11. A leader that leaves now hands over to its longest-serving member,
not to a random one, but the fourth run had that change and was no better.

A child's producers wait until it has a leader. Two steps were cut from that wait:

- The child started empty, found its seed, and restarted to adopt it. That took 1.1 s in the failed run's files. It now
  adopts the seed first.
- Its members all waited out an election time-out, and the winner then usually handed over to the preferred one. That one
  now stands early. In one process, over ten starts each, the first leader came after 255 to 430 ms and was always the
  preferred one, against 770 to 904 ms and four times in ten.

## Three nodes to 100

The first run was on one starved machine (5cfc9a9). It broke no promise, but its lag reached 152 s while the 97 nodes started, and
acknowledgements waited over 12 s at three splits. [real-machines.md](real-machines.md#growth) has the later ones. The plan held: once the nodes had
processor time, the shards split at every seal, and the cluster settled 5.5 minutes after the last node had started.

**The first phase measured the scheduler.** Linux's autogroups share the processor equally between process sessions, and `nice`
counts only within one. One script had started all 100 nodes, beside 32 jobs at nice 19 that each had a session. Those took 45% of
the machine, and the nodes got 3.2 cores. Collections of 256 MiB heaps took up to 11.9 s, only 4 nodes counted as up, and after
4.5 minutes 10 had not yet opened their ports. The nodes were then all killed and started under `setsid`, with the same checker
running. So this is not a clean run, and its first phase stands as a miss. The 21-node runs were probably starved in the same way.

**"12 s" was never a measurement.** It is the deadline of the checker's Java client, so here and in the table above it means "at
least". The spells in which some batch waited over 1 s are the better measure:

| Split to | Load average | Spell | Longest wait |
|---|---|---|---|
| 32 shards | 200 to 220 | 2.5 s, then 4.9 s | 4.5 s |
| 64 | 190 to 280 | 13 s | Over 12 s |
| 128 | 310 to 710 | 26 s, and shorter ones for 28 s more | Over 12 s |
| 176 | Up to 1,150, with a second checker starting | 42 s | Over 12 s |
| 192, after the background jobs had yielded | 930, falling | 3.6 s | 3.6 s |

At the splits the client's complaint was `it is not the leader`. No core was idle, 33 collections in five minutes outlasted the election
timeout of 0.7 s, and the longest spell ended within seconds of the background jobs yielding. That fits starved followers that
call elections, which cost yet more processor time. It is not proved: nodes log no ledger election, and terms say little, since
moves raise them too. A run with a core for each node would settle it. Releases hardly suffered, because a split follows a seal
and had a minute to recover before the next.

That guess was at best half right: the next section found long waits with a core for each node.

## Why acknowledgements waited

Three nodes, each pinned to one core, were filled by `generate --shape even --listeners 4M --schedule 600k:120s,100k:10m`
(330 s for the larger state). Two more nodes were then added, so that six shards moved and then all split at one seal. A second
client sent 100 events every 50 ms and timed each batch, which takes up to 0.25 s when nothing happens. Other work shared the
machine and its disk. Each row is one run.

| Build | Events held | Longest wait in the moves | At the split | In the next seconds | That minute's lag |
|---|---|---|---|---|---|
| Copying within the split (commit 8e1b903) | 72 million | 0.5 s | 7.6 s | | 0.2 s |
| Copying before and after it | 72 million | **10.4 s** | 1.5 s | 0.9 s | 0.2 s |
| With the hand-over mended too (commit cef7760) | 72 million | 0.5 s | 1.2 s | 0.8 s | 0.3 s |
| The same | 199 million | 0.5 s | 1.4 s | 1.1 s | 0.4 s |

The first two runs had Ratis's log on. It showed these causes:

| Cause | Cure |
|---|---|
| Each copy wrote the child's half, and copied its own, while it applied the seal. The child then read its half twice, to check and to load it. Together that took over 5 s. | The copying happens before and after the seal, and the child gets its state in memory. |
| A child was listed when the first copy had split. On the others it started empty, and had to restart. | It waits for its seed, for 8.4 s at most. |
| A leader that was leaving handed over to a newcomer that had received the log, but needed 10 s more to apply it. The client says `it is not the leader` here too. This is no part of a split, and depends on luck. | The successor must have applied all but 16 entries. |

Two smaller waits were found by reading, and not measured apart. The controller listed children only after the release, and
now does so at once. The client asked for a new route every 400 ms and paused before it went to a named leader; it now
asks every 100 ms when told that its route is stale, and skips that pause.

| Where the copying goes | Verdict |
|---|---|
| After the seal, with only the parent going on | A producer's batch spans all shards, so it still waits for the child. Not built. |
| One split at a time on each node | The pause still grows with the shard, and growth takes more minutes. Not built. |
| The child serves from memory, and its seed is written later | After a crash it would have a log and no first state. Not built. |
| **A twin of the upper half, built from second 40 on, which then applies the parent's entries** | Chosen. The seed is the twin's image and those entries, so the seal adds only the last few. For up to 20 s, half of the events are judged twice, and all are written twice. |

The twin is each replica's own affair. The log and the verdicts are the same without it, and a replica that has none copies at the
seal, as before. That happens on a test clock, in a replay, when a day is forgotten meanwhile, and when an event was put off for lack of
room, which is the one way that listeners affect each other. A leader proposes the split only once its own twin is ready.

What is left is about a second whatever the size: up to 0.5 s until the child runs on a busy core, 0.2 to 0.4 s for its
election, and the backlog.

The checker watched 3 nodes grow to 12 and 24 shards on the real clock, and found no violation in 535,000 acknowledged events. All nodes were
killed 1.5 s after the first splits, so that the children started from their files, and one was killed while it prepared
the second. At the second, acknowledgements waited 1.1 s. The simulation builds twins too, and passed 3,000 seeds.

## The planner's cost

Choosing a node scanned all of them, three times for each shard and round: about 0.5 s at 800 nodes, by estimate. Each zone's
nodes are now kept sorted by load. A round over 800 nodes and their 2,400 shards takes about 20 ms of CPU time, measured on
a busy machine. With 8 nodes of one zone dead, the imagined cluster of the tests rebuilt their 48 ledger copies in two waves
of 24, each copy of a wave on a different node.

## Room

The safety review left three findings about space.

**Placement ignored memory.** A node that passes its memory guard stops every shard that it holds, which is worse than one
shard on two copies. Nodes now report one number, the smaller of their free listener memory and a third of their free disk,
and a copy goes only where it fits with a quarter to spare. The counters' memory is taken off that room.

**A parent kept its child's half.** The listener table cannot delete.

| Option | Verdict |
|---|---|
| Restart the replica from a new snapshot | Costs an election on the leader, and a trip through the disk. |
| Copy the half within the split, before the child is seeded | The first choice, for its peak of 1.5 times the shard. But the shard gave no verdicts meanwhile. |
| **Copy the half later, in steps between entries** | Chosen. The child has its half by then, so the peak is twice the shard, for one shard of a node at a time. |

A shard of 10 million events went from 176 MB to 88 MB, with the first listener table.

**The disk's reserve was fixed.** On an 8 GiB disk it is 1 GiB, and a snapshot of a large shard might not fit in it. It now
grows by 1.5 times the largest copy. That alone would have been a trap: logs can bring a disk to its reserve, events are then
refused, so no log ever reaches the length at which a snapshot cuts it. Near the reserve, logs are therefore cut at a quarter
of their usual length.

## Removed ids

Certificates are refused by name, so a new node under an old id would revive the old certificate. Revoking by serial number
would need every node's certificate in the roster, and a change to it at each renewal. The controller keeps the removed ids
instead, and refuses them. A rollback of the controller forgets the newest.

## Stopping a node

On SIGTERM a node offers each group that it leads to the other members, for 1.4 s at most, and declines to be given one
back. In one trial among 21 loaded nodes it had stopped after 0.4 s, and no acknowledgement waited a second.

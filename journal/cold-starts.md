# What a node does first after a start

## The problem

[The last real runs](successors.md#the-figures-of-the-real-runs) waited 52 s after a power cut, or never recovered. The fixes that followed had not been measured.
All figures here are single runs of six pinned nodes on one busy machine, at 250,000 to 680,000 events a second. [The results](results-of-4.0.0.md#waits-after-faults) have the method and the last runs.

The aim was 2 GB led by each node. The disk allowed 0.5: six nodes took 50 to 100 times what one led. At a million events a second, before effects were packed, 18 GB of that were the minute of log kept for absent members, and rows.

## What the wait is made of

One traced power cut, with 0.4 GB and two leads on each node, and with the changes below:

| Seconds after the cut | What has happened |
|---|---|
| 3 | The nodes listen. |
| 7 | The controller has a leader. |
| 11 | The ledgers are past their gates. |
| 16 to 21 | Their leaders have replayed 2 to 28 MB of log each, and lead. |
| 25 to 31 | Their slots are open. Verdicts follow within a second. |

The core is full all the time. Of a node's first 27 processor seconds, the compilers took 7, opening slots 4, the counters 3.6, the network and handshakes 2.7, and the main thread 1.9.
The profile within each is flat. In a restart's seconds 4 to 12, the interpreter took 37%. So no one change brings this to 15 s on such a core, and at 2 GB opening alone would take about 20.

## Changes

| Cause | Change | What was seen |
|---|---|---|
| Whichever copy had the shortest log loaded first and led. A cold winner's 8 s for handing over often ran out. | `LoadOrder`: a node loads its own leads first. | With 12 shards, the busiest node led 5, 4 and 5 in three starts, and some node none. Afterwards all led 2, in four starts of four. |
| A leader opened urgently only once a request came, and an heir never. One got 130 MB open in 40 s. | Both open on the urgent threads. | Not timed by itself |
| After a second fault the survivor stayed cold until it was elected. | A copy without a leader for 1.5 s warms up. | The survivor had all three shards open 5 s after the fault, before the others were back. Before, it had one. |
| A start replayed the log in cold code, even after an orderly stop. | The stop writes a snapshot. | No gain that shows: whole after 34 s, and 35 before. It should count with more shards. |
| Tails were long until late in the day, however full the node. Most of an opening is their replay. | They shorten as the planned memory fills. | **The gain was not timed.** It costs checkpoints: when the nodes' memory was halved, each had 0.6 GB overdue, and worked it off in 30 s or more. |
| After a `busy` that came only after 7 s, the client paused for up to 5.5 s more. | A small try's wait counts as its pause. | The next try now waits at the leader when the slots open. |

A second fault waited 40 s before these changes, and 21 and 24 s with them. That is no fair comparison: the earlier run had 0.33 GB where these had 0.19, its survivor had been restarted a minute before, and its effects were not packed.
The old build has no clean power cut: one waited 53 s with half of each core, and the other run filled the disk. By its traces, verdicts flowed after about 33 s with 0.45 GB. With the changes, probes waited 27 to 42 s.
**So at this size the power cut shows no gain.** Even leads matter where opening is most of the wait, and where five shares do not fit one node's memory.

`LoadOrder` first made a split's child wait 13 s for its parent's followers. A shard that is ordered to split now loads everywhere at once.

## Handshakes wait for the core

Some loaded copies got their lead only 5 to 12 s later. The kernel's `schedstat` showed a likely cause. In the 20 s after a second fault, the thread for TLS handshakes ran for 0.5 s and waited 7 to 9 s
for the core. The threads that move the gates and pass leads on waited up to 5 s. All have the lowest priority.

A patch, [adopted in 7.0.0](start.md), ranks them with the verdicts, unless 16 handshakes wait. In the first 16 s they then waited at most 2.4 and 1.5 s.

| | Events a second | Second fault: wait; lag | Restart: wait; whole | Power cut: wait; lag |
|---|---|---|---|---|
| Without it | 665,000 | 21; 19 | 2.0; over 40 | 37; 28 |
| Without it | 594,000 | 24; 25 | 3.9; over 40 | 27; 20 |
| With it | 559,000 | **12**; 26 | 1.9; 32 | 28; 23 |

That is one run, at the lowest rate of the three. Its counts were right. **It is not in 4.0.0:** it came after the last changes, and a high priority for handshakes [once harmed a large cluster](scale.md).
It is the first thing to try next. The carrier of virtual threads still waited 4.5 s.

## What did not help

| Tried, once each | Result |
|---|---|
| Both compilers at the highest priority; no delay of profiled code; ten times the thresholds; replaying the cache's training | One node each in one power cut. Opening took 3.4 to 4.6 s against 3.7, with unequal leads. |
| Only the quick compiler | The network's threads took three times as long, and the node never led. |
| The optimizing compiler held back for 8 s, and the quick one first | The ledgers' elections came after 11 s, against 10. |

Not tried: holding the counters back until the slots are open. On paper events gain about 7 s, and the release loses all the time of the opening.

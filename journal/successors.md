# Why large ledgers recovered so much more slowly than small ones

## The problem

With 0.1 GB led by each node, a kill cost 2.4 s ([ledger-recovery.md](ledger-recovery.md)). On six real one-core, 4 GiB machines with 1.3 to 1.7 GB each (ae53e75b, one run, 709,000 events a second),
the waits were 90 s after a kill, 75 after saturation, 68 after a second fault, 99 after a power cut, 97 in a restart and 132 in a drain. Events waited 14 s with no fault, and each step's backlog ran into the next.

These causes come from those logs and from reading the code. They were changed together, so no gain is known for one by itself.

| Cause | Change |
|---|---|
| Halves of a split stay on the same three nodes. So a dead node's leads went to two heirs, in whatever parts the elections gave. Each needed at least 1.5 times its memory, and had 0.7 GB to open. | The controller gives a node's shards different *successors*, by trading followers between shards. A cold winner passes the lead to the successor. |
| Slots had to leave an eighth of the machine free, beside a heap that garbage had grown to its limit. That left about 1.65 GB. | Leaders may use all but a 32nd, and the node collects before their slots take turns. |
| A shortage was shared among all leads. Each then read at least a slot again for every round of events. | It falls on as few as possible. |
| Leaders reserved a quarter more than they needed, so an heir never got the memory to warm up. | They reserve 4 MiB. |
| A takeover strained the heir, which at once asked others to open its shards too. A planned hand-over warmed both followers. | Strain must last 10 s. The second in line waits 6 s. |
| Both followers stayed warm if they could, and each paid for replaying. | Only the successor does. |
| All of a node's shards split in the same minute, and each child opens from the files. | One a minute on each leader, and from a 16th of the memory instead of a tenth |
| After a crash, 24 threads read all files through, just as the slots were being opened. In the first 30 s, opening got 1.8 s of the core, which was idle for 6.5. | One replica reads at a time. |

## Options passed over

None of these was measured.

| Option | Why not |
|---|---|
| Many scattered shards from the start | A busy replica costs about 1% of a core, which small states would pay for nothing. Trading copies costs a few GB of copying, once in a cluster's life. |
| Shorter election time-outs for the successor | It loses whenever its log is an entry shorter. A hand-over after the election works then too, and changes nothing in consensus. |
| Judging each slot's events as soon as it is open | A batch spans all slots and is answered as a whole, so no wait would be shorter. |
| A split's child takes over its parent's open slots | It would pass memory between two Raft groups' judges, to save about a second, seven times in a cluster's life. |
| Ledgers start without the controller | The core is busy for 12.3 of the first 15 s, so starting them earlier would mostly reorder the work. |

**What scattering costs.** With fixed triples, two failed nodes of six stop a shard in 6 of 15 cases. With scattered shards they nearly always do, though fewer shards each time. The same goes for three lost disks.
Counter shards move freely already, and zones are respected.

## What the next real run showed

[Its figures](#the-figures-of-the-real-runs) are below. Single faults came near their targets, and it found two things that local runs had not, since their threads all ranked alike.

- A returning node took one to three minutes to lead again, partly because it [copied its files](bugs/returning-copies.md).
- After the power cut all slots were open within 27 s, yet one shard answered `busy` until 52 s. The cause is not known. Three changes followed, none measured by itself: parts wait with the judge while slots open
  instead of being refused, the thread that renews the lease ranks with the verdicts, and a restarted node gets its leads back one by one.

## The run after that failed

It had those changes, 1.1 to 1.3 GB led by each node, and one slow machine.

- That machine's checkpoints were 1.9 GB overdue before any fault. The limit is for each copy, so 20 copies hide that much. After its kill it never caught up, and its half hour of measuring speed had not passed.
- A node had 1.7 GB for slots, no more than before the margin was lent, since garbage refills the heap within seconds. With two nodes not leading, slots took turns, and the probe waited over 40 s.
- At least one disk was full by the restart. Logs are now really kept for absent members, up to a quarter of the files' size, which may have added to that.
- Shards went on splitting while that node was away.
- After the power cut one node came to lead 17 shards. A cold winner defers for only 8 s, and the controller moves leads only to copies that have read all their files.
- That node counted 2.9 GB of slots, and the kernel killed it at 3.74 GB. By reading, its budget counted a slot that is still to be opened as memory that it could give back, so the budget grew with every opening that waited. That is mended, but the run has not been repeated.

## The figures of the real runs

[`bench/run recovery`](../bench/README.md#waits-after-faults) on six one-core, 4 GiB virtual machines after `hushcount train`, at 60% of the rate at which they were filled. Their disks read about 600 MB/s, their
processors differ by up to twice, and their network takes part of the core. Each column is one run, and gives the longest wait of a probe in seconds, with the release lag in brackets.

| | Target, with 2 GB | Before successors (ae53e75b) | With them (bd67ec6c) | With more state, and one machine that could not keep up |
|---|---|---|---|---|
| GB led by a node | | 1.3 to 1.7 | 0.7 to 0.9 | 1.1 to 1.3 |
| Events a second | | 709,000 | 938,000 | 347,000 |
| No fault | | 14 | 0.4 (0.9) | |
| One kill | 3 | 90 | 2.2 (0.9), and **5.2** at another | **18** (10) |
| One kill after saturation | 5 | 75 | 3.8 (1.7) | **Not recovered** |
| A second fault | 15 | 68 | **18** (28) | |
| A power cut | 15 | 99 | **52** (36) | **Not recovered** after 4 minutes |
| A graceful restart | 1 | 97 | **1.4** (1.9) | **42 and more** (2.0) |
| A drain | 3 | 132 | **3.6** (2.0), in the power cut's backlog | |

**The targets are missed at the size that they are set for.** The middle run had half the first one's state, so those two are no fair comparison. Its counts were right and every event got a verdict.
After a restart its cluster was whole in 65 s, against a target of 15. The first run was overloaded throughout, and ended with 81 million events unanswered.

In the last run the killed node never caught up, so each later fault was a second one, and the leads no longer fit the 1.7 GB that a node had for slots. One disk was full by the time of the restart. After the power cut that node led 17 of about 40 shards, and the kernel killed it for lack of memory 3 minutes later. Nothing restarted it, and the counts were not checked.

[cold-starts.md](cold-starts.md) goes on from here.

## The compilers at a start

Processor seconds of one node until an idle cluster of three was ready, with the AOT cache, twice each on a busy machine:

| Options | All | The optimizing compiler |
|---|---|---|
| As before | 4.8, 6.1 | 1.7, 2.6 |
| **The cache's training is not replayed** (chosen) | 4.8, 3.9 | 1.3, 1.1 |
| Also ten times the optimizing compiler's thresholds | 3.8, 3.3 | 0.4, 0.3 |

Under load, three power cuts waited 18, 22 and 19 s as before, and 17, 22 and 19 s with the last row. So the thresholds stay, since raising them would slow a quiet node's warming up. Alone they had saved nothing.

## Nodes of different sizes

A node's share follows the least of its cores, memory and disk, against the cluster's median. Cores count by the time of a fixed piece of work, as the median of half an hour.
[The first try](real-machines.md#slow-machines) went by how fast entries committed. That depends on the load, so it fed back on itself. A fixed piece of work does not, but it also misses time that a host steals.

- Every difference counted at first. Local nodes that join later get less of the machine's memory, and one got too few counters. Differences under 1.75 times are now ignored.
- Moving one lead at a time left a grown cluster with one, two and three leads a node. Leads are now also passed along a chain.
- On paper, a node of four times the size holds and leads at least three times as much. With one node in ten at half speed, the busiest node leaves 84% of the rate, against an aim of 85%, because shards are coarse.
  **Neither has run on real machines,** and the measure of speed has not been compared with their real rates.

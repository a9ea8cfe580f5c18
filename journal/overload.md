# Overload and recovery

In 5.0.0 a leader gave up on a batch after 7 s, but judged it anyway. The resend was all duplicates, which cost 60 times as much as new
events, so it timed out too ([H912](bugs/H912.md)). Every batch needs every shard, so one stuck shard stopped all producers.

## Method

Three nodes had one pinned core each, TLS and real noise, and no ahead-of-time cache. 48 Java clients sent light listeners, a third of the
events on one key. *Goodput* counts an event once its whole batch has verdicts, and *judged* once its shard has answered. A *wait* is
the longest of a probe of 100 events. Other work ran on the machine's other cores and on the same disk. A run could use 7 GB of disk,
which is about 20 million events, so all runs are short and the nodes' compilers were still busy. The runs used a script that can also
slow, kill and restart nodes. `bench/run overload` measures the curve alone.

| Case | 5.0.0 | With these changes |
|---|---|---|
| Half of each core taken away, a million events a second offered for 45 s: goodput, in two alternate runs | 8,000 and 61,000 | 96,000 and 136,000 |
| The same: judged | 142,000 and 175,000 | 148,000 and 199,000 |
| The same: longest wait | 39 and 17 s | 6.7 and 6.5 s |
| Five nodes, two with 40% of a core and three with 70%: goodput over 20 s, once | 381,000 | 318,000 |
| At 200,000 a second, the last 600,000 events are resent: longest wait, in two alternate runs | 63 and 62 s | 0.3 and 0.2 s |
| One kill at that rate: longest wait, once | 1.6 s | 0.6 s |
| A graceful restart at 350,000 a second: longest wait, once | 6.3 s, and it was behind already | 1.3 s |

All rows but that of the resend were run before the last rule for [leads](#leads). With it, the first case gave a goodput of 119,000 and a wait of 5.9 s, once.
The five nodes gave 357,000 over 22 s with no hand-over, once, and one kill cost 0.7 and 0.2 s.
A release lagged up to 5.3 s under that overload, and up to 7.1 s on 5.0.0.

Goodput stayed at about two thirds of what was judged, since the faster shards ran ahead. [That was changed later](#uneven-nodes).

## Admission

| Option | Outcome |
|---|---|
| Only drop the 7 s deadline | In a trial on 5.0.0 no shard stuck, but waits stayed at 20 s. |
| Fixed entries of a seventh the size | In that trial waits fell to 8 s. Fast nodes would pay for seven times as many entries. |
| A credit that travels in the answer | Not built. Released clients would not read it, so the leader must refuse the excess anyway. |
| Judge a part of a batch, and answer `retry` for the rest | Not built. Clients put such events at the back, which reorders a listener's events. |
| **A credit that only the leader knows** | Built. Clients already halve and quarter their batches on slow and `busy` answers. |

Only slow answers lower the credit. A rate measured over all answers would read low at a light load, where an entry's fixed cost is all
that shows, and a spike would then be refused. At an ordinary load the credit stays at its most, and entries have the sizes that they had.

A disk whose every sync takes over a second also lowers the credit, to 768 KiB, although smaller entries do not help it.

Several batches in flight for one producer and shard were not built. Under overload the queue at the leader is never empty, so they could add nothing there.

## Resends

A look-up took 64 ids. For each id that a run's Bloom filter passed, it went through all of that section's fingerprints, and then read
a few blocks. A resend's ids lie side by side, so the same blocks were read and decrypted dozens of times. Now ids beyond the first 64 are
divided by slot, and one pass over a section's fingerprints serves all of them. No memory is set aside, so the gain holds after a failover.

Keeping each producer's last answer was not built, since a producer that has restarted has a new identity. Neither was looking ids up beside the round: one listener's resend would move
others' events into another minute, which the privacy proof forbids. The credit bounds how long a round takes instead.

## Followers

A follower that is behind no longer slows a shard, if the cluster has a node that could take its copy. It is named after 10 s and replaced after 30 s, as before.

Dropping the pace altogether was rejected. Three nodes have nowhere to put the copy, so [H140](bugs/H140.md) and [H360](bugs/H360.md) would be back for them, with waits of minutes after a kill.
One run with no pace at all had about the goodput of one with it. There the pace stays, but a follower that came back less than a minute ago does not set it ([H913](bugs/H913.md)).

What became weaker: with a node to spare, a kill while the slow copy is still being replaced waits for all that it lacks. A dead node counts as one to spare until it is removed.

## Leads

Slow nodes passed leads round in a ring. A node whose host takes most of its core sees its own process use little, so it seemed to have time
to spare as soon as it had given its lead away. It now relieves nobody for 30 s.

The first version took a leader for overloaded once it had refused a batch. Clients' own windows often keep it from refusing any, so leads still moved after 3 s.

The second let a leader that worked off full entries ask after 10 s, and any other after 1 s. On twelve 8-core servers, with shards of 4 GB, that was still far too
eager. At 4.5 million events a second every spike of the waits followed a hand-over. At 9 million there were 95 hand-overs in two minutes, opening slots took
13.6 cores where judging took 5.8, and goodput fell to 3.6 million. Nodes with idle cores always seemed able to help, although one shard's judge is one thread.

Now a leader must be slow in itself: for 30 s it gives no prompt verdict and answers under half of the largest credit, or its own backlog admits only a trickle.
The cost is that a node whose disk or processor turns slow keeps its large shards for 30 s, and one that is only somewhat slow keeps them.

On the same servers, 4.5 million events a second then brought no hand-over, and the 99th percentile of the waits fell from 1.1 to 6.5 s to 0.7 to 1.9 s.
The runs at 9 million turned out to have filled the disks, so they were not pure overload. With every disk at its reserve, each node that had room for a moment took the
others' leads. A node now takes a large shard only after a minute with room. That rule has not run on those servers. Handing over for lack of disk stays, since a shard goes on beside one full disk.

## Uneven nodes

The runs of this and the next section had cores of their own, beside other work on the machine. Nodes had one core each, and 48 Java clients had two.

- *Two slow:* five nodes with 70%, 70%, 70%, 40% and 40% of a core were offered a million events a second for a minute. Each client had 8 MiB.
- *One slow:* one of five nodes had 35% of a core, and 1.5 million were offered for 35 s. Each client had 24 MiB. This is the small form of what 258 servers showed.

| Build, each with the changes above it | Two slow: goodput; judged | One slow: goodput; judged |
|---|---|---|
| 5.0.0, with its own client | 321,000; 522,000 and 340,000; 554,000 | 194,000; 734,000 |
| 8f465eeb | 310,000; 523,000 | |
| H1110 and H1111 | 371,000; 573,000 | † 169,000; 963,000 and 130,000; 818,000 |
| H1112 | † 348,000; 375,000 | † 255,000; 325,000 and 265,000; 325,000 and 234,000; 304,000 |
| The same in 81160ea7 | 461,000; 472,000 and 380,000; 397,000 and 365,000; 385,000 | |

Runs marked † had no ahead-of-time cache. Runs of one build differ by a fifth, so **with two slow nodes no single change shows a gain for certain,** though the last three runs all beat both of 5.0.0.
The earlier 318,000 against 381,000 lies within that spread too. Only the first runs of 8f465eeb and 81160ea7 went on until every event had a verdict, and had their counts checked.

**The first cause** showed in each thread's time on the core and in its queue. The upkeep of a slow node's files neither ran nor waited for the core for 35 s, so it waited for a lock: [H1110](bugs/H1110.md).

**The second** is that fast shards run ahead, which costs the slow node the copying and counting of their events: [H1112](bugs/H1112.md). The first guess was that this only delays goodput until the clients'
memory is full, and that holding shards back would gain nothing. That is about right for two slow nodes, whose peers are hardly faster. It is wrong where most nodes have much time to spare.

| Option | Outcome |
|---|---|
| Free a buffer's memory only when all of it is judged | Not built. A shard that is down would stop the producer as many times sooner as there are shards. |
| Block `send` while a shard lags | Not built. The client's memory would no longer absorb a spike. |
| Hold every lane within 2 s of the oldest waiting event | Not built. After a fault, all shards would stand still while one catches up. And if answers take longer than the 2 s, lanes would hold each other up ever more. |
| **The same, but only for time that a shard lost while it answered full batches** | Built. The slowest lane itself is never held. |

A client with `stuckAfter` holds nothing back, and so HTTP ingest does not either. Much of the better ratio of goodput to judged events comes from judging less.

## The client's window

[A model](../experiments/window-model) of one shard compared rules for the window. It found [H1111](bugs/H1111.md): in the 3 s after an outage, 4, 12 and 36 producers used 17%, 40% and 67% of the shard,
and 73%, 81% and 83% with the fix. Real nodes have not been timed for that change alone.

It also gives a likely reason why [some batches waited 137 s](fault-checks-6.md#the-waits) where most waited 87. A producer's share follows the size of its batch. Windows grow and shrink by factors, which
keeps their ratios, and a full queue refuses whoever comes next. So shares drift apart by chance. Nobody starved in the model or in the runs.

| Rule | Least and greatest share of 36 producers, over the mean | Of 200 |
|---|---|---|
| As in 5.0.0 | 0.43; 2.27 | 0.45; 2.69 |
| **With the fix of H1111** | 0.47; 1.99 | 0.40; 2.77 |
| Also growth by steps of 1,024 events | 0.59; 1.53 | 0.49; 2.59 |
| Halving after a refusal instead | 0.57; 1.92 | 0.39; 2.29 |
| A queue of twice the length instead | 0.78; 1.67 | 0.36; 2.10 |
| A crowded leader refuses the largest batches instead | 0.70; 1.31 | 0.90; 1.27 |

[The last rule](../experiments/even-shares) also ran on real nodes. With one slow node, the least share rose from 0.30 to 0.41 in three runs to 0.56 in two. With two it rose from 0.53 to 0.73.
But goodput was 204,000 and 249,000 against 234,000 to 265,000, and 275,000 against 348,000, while the host took up to a tenth of the cores. **It was not kept, so shares stay uneven.**
One possible cost is that the throttles charge for a batch before the queue refuses it.

## Failover

When a process dies, the system closes its connections. A follower that sees this, and cannot connect again, forgets the leader, and the
next in line stands after 44 ms. Pre-votes make a wrong guess harmless. A shorter election time-out would have helped paused nodes too, but starved one-core nodes already exceed the present one.
A machine that loses power closes nothing, so that still takes the timer.

## The start

A kill of all three nodes at 200,000 events a second cost 30 to 33 s, with about 110 MB led by each.

| Until, s | What had the core |
|---|---|
| 4 | The JVM's start |
| 11 | The controller's gate and election. The compilers took over half of the core. |
| 19 | The ledgers' replay and elections. Counters, which rank higher, took 40% of the core, and that is why shards lead so late. |
| 25 to 33 | Opening slots. The slowest node had restarted half a minute before, and had 88 MB of effects to replay. |

[One trial](../experiments/ledgers-start-first) ranked the counters and the followed copies below the node's own shards while no release was near. After a kill of all, two seconds into a minute,
events waited 22.5 and 23.6 s with it, and 20.7 and 27.2 s without. It was not kept.

### With the cache

Three nodes on a core each had the cache of `hushcount train`, and 16 clients sent 150,000 events a second. Each run had all these faults within three minutes, with up to 0.25 GB of listeners a shard.
The two builds ran side by side, three times, and changed cores. Every event got a verdict, and the hot key's counts agreed with them.

| Longest wait of a probe, s | 5.0.0 | 81160ea7 |
|---|---|---|
| A pause of 5 s | 0.9, 1.3, 1.0 | 1.0, 1.5, 1.3 |
| A graceful restart, and the 40 s after it | 2.7, 0.3, 1.3 | 0.8, 0.9, 1.1 |
| One kill | 1.1, 1.2, 1.4 | 0.2, 0.4, 0.4 |
| A second kill 10 s later; both start | 12.3, 11.5, 8.6 | **24.1**, 10.9, 9.6 |
| A kill of all, 41 s after that | 22.1, 26.0, 21.7 | **31.5, 28.4, 23.0** |
| The last 3 s are resent | 4.5, 8.0, 2.2 | 0.3, 0.9, 0.2 |

**The start was not shortened, and the kill of all was slower than on 5.0.0 in each pair.** A cluster with next to no events needs 10 to 15 s, nearly all of it for cold code with a flat profile.
At 200,000 events a second, one traced start had the ledgers' gates open after 12 s, their leaders loaded after 22 s, and the slots open after 31 s. Replaying took 0.9 s of the core, but lasted 9 s beside the counters and compilers.

| Tried | Result |
|---|---|
| The optimizing compiler at a low priority for 10 s | The controller led after 5.0 and 5.4 s, against 5.4 and 8.4. Events waited no less. |
| Ten times its thresholds; also higher ones for the quick compiler; both compilers at the usual priority | The controller led after 5.5 to 6.5 s, twice each. Events waited no less. |
| Urgent handshakes, once beside the build without them | A second fault cost 8.9 s against 10.9, and a kill of all 30.2 against 25.9. |

The trials of options restarted one cluster again and again, and its growing log added more than any option saved. So they rule out only a large gain. Two leads remain:

- After each of the three kills of all, the controller's term rose by two and it led after 6.9 to 8.3 s, with the cores partly idle. On 5.0.0 the term rose by one, and it took 5.4 to 5.7 s. [The cause was found later](start.md#changes).
- In the second fault of 24 s, a restarted node won its own shard and opened it cold, while the survivor had it open. A cold winner defers only to nodes before it in the placement. It could offer the lead to any
  warm copy, but must not hand it back to one that gave it away for lack of memory.

A node does not make its ahead-of-time cache by itself. Training takes two minutes and 1.5 GB. Before a start it would turn a restart after an update of Java into an outage, and beside a running
node it would take memory that listeners were promised. The container image has the cache already.

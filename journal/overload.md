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

Goodput stays at about two thirds of what is judged. The faster shards run ahead until the clients' memory is full of the slowest one's events, which takes longer than these runs.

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

Five nodes had 70%, 70%, 70%, 40% and 40% of a core, and were offered a million events a second for a minute. A profile of each thread found [H1110](bugs/H1110.md).

## The client's window

[A model](../experiments/window-model) of one shard found [H1111](bugs/H1111.md).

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

A node does not make its ahead-of-time cache by itself. Training takes two minutes and 1.5 GB. Before a start it would turn a restart after an update of Java into an outage, and beside a running
node it would take memory that listeners were promised. The container image has the cache already.

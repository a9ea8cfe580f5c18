# Rows on credit, and in two hops

## The problem

Every counter node polled every ledger node, on a schedule of eleven constants, and asked again sooner when a seal was overdue. So a shard
without a leader was asked by everyone just when it needed its cores, and [800 servers died of that](real-machines.md#997-machines). Peers and
connections grew with the cluster too. [The manual](../docs/internals/shuffle.md) describes what replaced it.

## Who drives a stream

| Option | |
|---|---|
| The sender calls, and the answer is the credit | As many messages. But a receiver that reloads, or a relay that dies after it has answered, must still tell the sender to go back, so it needs calls both ways. Not built. |
| A session at the sender, and credits that name only changes | Smaller credits, and a state to reconcile after every failure. Under load all cursors change in every round anyway. Not built. |
| **The receiver leaves a call open that names every cursor, and the sender decides when to answer** | Chosen. The sender has no state, and a killed process is noticed at once because the call fails. |

It looks like the old long poll on the wire. The difference is who keeps time: no receiver asks again because nothing came. In
`ShuffleTest` a triple without leaders gets under a fifth of its usual messages, and its seal is counted everywhere within 0.2 s of being cut.

## Two hops, or a tier of counters

A tier of 64 counter nodes gives a ledger node 64 peers, but each of the 64 has 1,000. It also puts all counting on them: at 45 million events a second that
is 2 million rows a second each, and a one-core node cannot do it. So it was dropped on paper.

The first design of relays let a relay choose among a ledger's copies. A cell without a leader would then have had three columns of relays asking each of its nodes, 96 more
peers. As built, the counters choose the source, and a relay only forwards from its own column. It follows that a slow relay and a slow source have one remedy,
another copy, and that only a dead relay adds peers.

Relays that merge many ledgers into one stream would spare a counter its cursor for each ledger. They would also need a durable order, and so consensus or a
way back for all their counters. Cursors from end to end keep splits, rescues, rollbacks and format 1's positions as they were. Their price is about 70 bytes for each ledger
in each round, which at 1,000 nodes under full load would be 2% of the rows. That price does grow with the cluster.

## Where direct and relayed cross

[The results](results-of-4.0.0.md#the-shuffle) have the runs. A relay carries each row once more for three copies, and a link costs about 2.2 messages a second under load. So the crossing
depends on the rate: at 20,000 events a second for each node it is near 48 nodes, and a light load is cheaper relayed at any size. Extended
to 100,000, which was too heavy to simulate, two hops cost about 1% of a core more at 96 nodes and break even at some hundreds. That is too little to give rows a
threshold of their own, and from about 100 nodes on the limit of 128 peers decides. Rows use the cluster's cells, from 64 nodes.

## The sums

| Option | |
|---|---|
| A weight for each row, as in the counters' digests | A ledger has a key's 64-bit hash and a counter its 128-bit one, so one side would hash every row again: about 12 ns, by the counters' figures. Format 1's chunks have no such sum. |
| Only a checksum that travels with the rows | It heals by itself, but takes the rows' way, and does not see a counter that skips a ledger. |
| **A term for each slice, from its CRC, checked at the receiver and again by the controller** | Chosen. The CRC takes 1.0 ns for a row of 29 bytes in slices of 700 rows, and 1.8 ns in slices of 30. Format 1's headers hold the CRCs already. |

The stored digest still covers a hash of the ledgers' cursors, and not this sum, since an upgraded node must make an open day's published digests again. A release now waits for one
report from each ledger, which is sent at the seal and so comes before the counters'.

With the receiver's check switched off, `bench/planted/relay-drops-row.patch` makes three copies agree on a wrong count. The simulation and the fault checker both find the release withheld for that reason.

## On three nodes

The feed was never much there. Two clusters ran side by side at 250,000 events a second, and the feed's own threads were read from `/proc` for a minute.

| | Polls | Credit | All threads |
|---|---|---|---|
| As first built | 1.28 s | 1.25 s | 93 and 97 s |
| Fresh chunks read in place, without a copy | 1.06 s | 0.90 s | 73 and 72 s |

Each row is one run on a busy machine. The counters' CRC, about 0.05 s, came later. So the gain is a few tenths of a percent of a node, and most of what is left is waking threads.

## What went wrong on the way

- In the simulation of 1,000 nodes the feed took 58% of the time. At a cold start each refusal was delivered at once, and had its link name all 64 streams again. Refusals now gather as seals do.
- A light load paid for 33 rounds a minute. Delivering thin streams every 10 s took 48 nodes from 104 messages a second to 23. The moments had to be fixed points of the minute,
  or a relay would have heard from its sources one by one.
- A late pull at first replaced its ask with a patient one, and so threw away rows that were on their way.

## Outbox files stay

Rows are written to files although the log could make them again. Keeping them in memory until the counters' checkpoint takes up to two minutes of them: about
700 MB on a one-core node at 100,000 events a second, which is short of memory already. Making them again needs an old checkpoint loaded beside the live ledger, whenever any
counter node restarts. Neither was built. The storing copy has no outbox, which saves a third of those writes.

## Sizes and timings

A chunk is cut at 1 MiB, every 2 s, and every 0.5 s in a minute's last two seconds. A minute's last chunk is its *seal*. The rows that a
chunk holds for one counter shard are a *slice*. A counter replica keeps one *cursor* for each ledger shard, and accepts only rows that begin exactly there.

The log has the same rows as the outbox, so the outbox needs files only once a snapshot replaces that log. A node with at least 8 processors
and 3 GiB of heap makes use of this when its disk cannot keep up, which it assumes for 30 minutes after two outbox files in a row took over 100 ms each.
It then holds rows in memory, and takes one snapshot a minute, just after the counters have saved theirs. So most rows are never written.

The price is that a restart replays up to a minute of log. Rows take at most 128 MiB for each processor, and half the memory that is spare. Beyond that the oldest are written.

The sender holds a credit for a while, to fill the delivery, but not when a release is waiting:

| What the link's streams have | The sender delivers |
|---|---|
| All have rows or a seal, or one has 2 MiB | At once |
| Some have a seal, or a reason to ask elsewhere | After 20 ms, plus 2 ms for each stream |
| Some have rows | Within 1 s, and sooner near the minute's end |
| Each has under 4 KiB | Every 10 s |
| Nothing | An empty delivery after 2.5 s, then less often, down to one in 12.5 s |

A link counts as down once a call fails or a delivery is 1 s late. It is then tried at most every 2 s.

A node reads its own replica of a ledger if it has one, and otherwise the leader's. In a minute's last 5 s it always reads the leader's,
which has the seal first. A replica that is behind or knows no leader refuses, and the next one is asked.

If all have refused, or a seal is overdue and its link has brought no other seal or backlog for 0.4 s, the counter asks all replicas
at once. They hold the request, and whichever has the seal first delivers it. Holding it matters, since hundreds of counters that
polled a leaderless shard could keep it from recovering. Such a shard gets only the renewals of those credits.

A relay keeps the last 8 s of rows, at most 32 MiB, and nothing on disk. Losing one loses nothing, since the counters choose the source and
hold the cursors. When the link to a relay is down, its sources are spread over the cell's other nodes, in an order that all compute
alike. A relay that is merely slow is bypassed when a seal becomes overdue, because the ledger's other replicas have other relays.

## How the sums are made

One relay feeds all three replicas of a counter shard. If it dropped a row, all three would agree on the wrong count. Two end-to-end
checks catch that. Both add up 64-bit terms, each made from one slice's counter shard, length and CRC-32C. They use addition because sums
merge in any order, and a repeated slice does not cancel out as it would under XOR.

Each counter shard also adds the minute's [seed](../docs/internals/releases.md#salts) to its sum, and the controller subtracts the seed that it expects. So
the sums also expose a shard that used an outdated seed.

The second check is only as good as the controller's list of ledgers, which must cover every listener once. A cluster's first shards do.
When a shard splits, each of its later seals names the new shard. The controller starts from the first shards, follows those names, and
publishes nothing until every shard that it reaches has reported.

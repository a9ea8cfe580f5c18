# Storing copies, and coming back quickly

## The problem

Three copies each judged every event, which was a third of all CPU and most of the memory. And a restarted node read its snapshots and
logs, and replayed them, before it voted: 66 to 175 s on one core at 60% load, in which a second fault stopped ingest.

Both have one cure: a replica that syncs and votes without having its state.
Unless it says otherwise, a figure here is one run on a shared 32-core machine at a load of 20 to 150.

## The design

| Question | Options | Choice |
|---|---|---|
| Who loads? | Ratis's applying thread, blocked meanwhile; or a thread of our own, while Ratis passes over the entries | Our own. Ratis lets no leader hand over before it has applied its log, and a loading copy may be the only one that can win. |
| How does a start avoid reading the log? | Seek from record to record; a trailer in each segment; a summary beside it | The summary. Seeking trusts terms without a checksum, and a torn trailer looks like damage. A summary needs no sync: the segment's last entry vouches for it. |
| Who wins after a failure? | Ratis's priorities; pausing the storing copy's elections; letting it win and hand over | The last. In Ratis's source, a candidate waits out a whole time-out, twice, for a silent member of higher priority, and each change of priority is a change of members. Pausing leaves no leader when only the storing copy has the last entry. Neither was built. |
| Which of the leader's snapshots does a storing copy take? | Each; or one that saves twice the log's limit | The second, since a copy costs two nodes more than writing costs one. |
| How does it erase a day? | It cannot tell which entry asked for that | A snapshot's label says that it followed an erasure. The copy takes it at once, and rewrites its first segment. |
| How much memory is kept? | For all storing copies; for what one failed peer hands over | The second, and only against moves. Growth may take it, and `status` then warns. Nodes form triples at first, where the two are the same. |

## Each change by itself

| Change | Measured | Result |
|---|---|---|
| **Two copies decide, not three** | Two clusters side by side at 500,000 events a second, seconds 20 to 140 | 156 CPU-seconds against 174: **-10%** |
| **One ledger shard a node, not two** | `bench/run peer`, three runs each in turn on a quiet machine | 410,500, 462,600 and 428,100 events per CPU-second against 364,300, 427,400 and 386,200: **+11%** |
| The same | Side by side at 300,000 a second, each node counting on one core | 122 CPU-seconds against 144: -15% |
| **Two cipher methods are compiled at once** | A restart on one core at 220,000 a second | Every group voted after 16 s, against 47 |
| No 25 ms tick for leaders, reused write buffers, copies that bypass the page cache | Side by side at 300,000 a second | 144 CPU-seconds against 142: nothing. The leaders' thread fell from 2.0 s to 1.6. |
| Refusing a batch unread and early, and waiting 7 s for a logged one | Not measured | |

One shard a node is coarse. From three nodes grown to twelve, the busiest decided half as much again as the mean, so a cluster that
has begun to split goes on to the former size. A repair also needs room for twice as large a copy.

Not built: one envelope for each peer, since a node now leads one group; verdicts encoded once, which did not show in the profile; and one
pacer. Only the client can gather one producer's events, and only the leader can merge many producers', so one pacer needs a change of protocol.

## What a failure costs

Twelve kills of each node in turn, two clusters side by side at 30,000 events a second, with two shards a node and the machine's load over 100:

| The longest wait for acknowledgements (p99 of its 5 s) | Median | Worst |
|---|---|---|
| Three copies decide | 1.5 s | 1.6 s |
| Two decide | 1.7 s | 1.9 s |

**So a failure costs about 0.2 s more,** probably because the storing copy wins half the elections, and a hand-over is a second one. That
is within the 2.5 s allowed, and was accepted for a tenth of the CPU and a third of the memory.

Three nodes on one core each took 220,000 events a second. One was killed with 0.4 GB of snapshots and 1 GB of log and started 5 s later, and
30 s after that another was killed.

| | Measured | Aim |
|---|---|---|
| Acknowledgements waited, at the first and the second kill | 1.3 s, 1.2 s | 2.5 s, 10 s |
| The storing copies had loaded, after the first kill | 12 s | |
| The restarted node voted in every group | **19 s** | 10 s |
| It was `up` | **48 s** | 30 s |

Of the 19 s, 8 pass before the node listens, and most of the rest is Ratis's code in the interpreter. In an earlier run, the first 37 CPU-seconds went
to counters (13), the compilers (10), the start (2) and the network (2), and only 1.4 to loading ledgers. A shorter log would not meet the aim.

## What went wrong

- **Starting without the state gained nothing, at first.** The node still took 35 to 47 s to vote, and a second fault stalled ingest for 24 s. A fifth of
  its CPU was AES-GCM in plain Java, at 15 times the cost. The processor's instructions serve only callers that the optimizing compiler has made,
  and those two small methods waited in its queue while their own thread outranked it.
- **A late report set off loads that ran for 50 s**, on nodes that were already overloaded, and took back the whole gain. A load is now called off when both
  deciding copies report again.
- **On 24 saturated one-core servers, live members were left out of their groups 21 times in eight minutes**, and loading took 16% of one node. The logs
  fit this chain, though they do not prove it: a follower's applying starved, it refused entries, and it restarted at the lowest priority to install a snapshot.
  Such a follower now goes back to loading and keeps voting, and a restart is urgent. The simulation's model does not do that, and no real cluster has run it.
- **After a power cut on nearly full nodes, the system killed three of thirty while they loaded.** The controller unloads a copy only while another decides.
  A node now puts off a load that does not fit, except for a shard's first deciding copy. A local node that restarted with too little memory for two
  copies stayed within it; real machines have not run that either.

## The figures of 3.0.0

[Judging once](judging-once.md) has replaced this design.

Local clusters of three nodes with TLS, under `generate --shape even` with 192 points and 13 a key, on a 32-core AMD EPYC machine that other work kept at
a load of 50 to 150. Clusters that are compared ran side by side, once. The generator does not check counts.

| | Three copies decide | Two decide |
|---|---|---|
| The nodes' CPU-seconds for two minutes at 500,000 events a second | 174 | 156 |
| Acknowledgements waited after each of twelve kills at 30,000 a second, with two shards a node: median and worst | 1.5 s, 1.6 s | **1.7 s, 1.9 s** |

With one core a node and 220,000 events a second, a node that restarted with 0.4 GB of snapshots and 1 GB of log voted after **19 s** and was `up` after
**48 s**, where the aims are 10 and 30. A kill of its peer 30 s after that restart held acknowledgements for 1.2 s.

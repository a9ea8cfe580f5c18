# Where the time goes

## The question

Three nodes on one machine share a disk and their processors, so they cannot show what limits a real cluster. On twelve servers of 8 cores,
which the global day must fit, at the peak of 1.5 million events a second, the spike of 4.5 million, and beyond it: are the machines computing,
on disk or waiting, which are last, and why?

## Method

Twelve virtual servers of 8 cores and 32 GiB stood in three zones, each with one 32 GB disk, TLS and real noise. Ten producers ran `bench/run fleet`: light
listeners of 40 events, a third of the events on one key, a tenth late, and no rollups. Every 10 s each server recorded `/proc/stat`, its threads' processor time, its disk and
its network, and every 30 s its metrics. The network runs through tunnels on the servers' own cores. Each figure is one run. The producers always had the new client.

This is the main job at the global day's full rate, but **not with a day's state**: the disks held 1.5 billion events of 60 million listeners, where that day has 12.5 billion of 250 million.

| Run | Build | Schedule | Machines |
|---|---|---|---|
| A | 5.0.0 | 1.5 million a second for 3 minutes, 4.5 for 4, 9 for 2 | First set |
| B | 27574f6a: credits, and a first limit on hand-overs | The same | First set |
| C | 49dfe18c: no hand-over for load, two leads a node | The same | Second set |
| D, E | 49dfe18c, then 5.0.0 | 3 million for 1 minute, 9 for 2, on empty disks | Third set, whose hosts took up to 45% of a server's time |

## The table

It is of 49dfe18c: run C for the first two columns, and D for the last. Times of a release count from its minute's end, and are those of the worst measured minute.

| | 1.5 million a second | 4.5 million | 9 million |
|---|---|---|---|
| Acknowledged, millions a second | 1.5 | 4.5 | **5.4 to 5.8** |
| A minute's events took | 60 s | 60 s | 93 to 101 s |
| The limit for them (see below) | 1.4 s | 4.3 s | 8.6 s |
| A verdict: typical; slowest 1% | 0.29; 0.36 to 0.41 s | 0.35; 0.69 to 1.88 s | The producers' queues: 11 to 38; 26 to 51 s |
| A look-up: typical; slowest 1% | 16; 29 ms | 15; 55 to 77 ms | 25 to 35; 165 ms |
| The first ledger's seal has come: half of the servers; 90%; the last | 0.01; 0.02; 0.05 s | 0.01; 0.02; 0.07 s | 0.01; 0.06; 0.07 s |
| The last ledger's seal has come | 0.08; 0.10; 0.20 s | 0.29; 0.32; 0.35 s | 0.48; 0.54; 0.58 s |
| The minute is counted and closed | 0.14; 0.18; 0.24 s | 0.32; 0.37; 0.40 s | 0.66; 0.71; 0.76 s |
| The release is known | 0.31; 0.32; 0.32 s | 0.48; 0.49; 0.50 s | 0.79; 0.80; 0.85 s |
| Cores: computing, in the node | 8% | 20% | 33% |
| Cores: outside the node, mostly the network's tunnels | 3% | 7% | 10% |
| Cores: idle while the disk works | 1% | 4% | 5% |
| Cores: taken by the host | 1% | 3% | 14% |
| Cores: idle | 88% | 67% | 37% |
| A disk: written; busy | 53 MB/s; 7 to 14% | 140 MB/s; 16 to 37% | 210 to 297 MB/s; 26 to 47% |
| A server sends | 26 MB/s | 78 MB/s | 122 to 176 MB/s |

The shares of the cores are over whole minutes, and not only until 90% had finished: that is the first half second, which samples 10 s apart cannot see.

At 4.5 million the nodes used 18.9 cores, or 4.2 µs an event. Judging took 5.1 of them, applying entries on all copies 3.0, sockets and TLS 2.0, runs and checkpoints 1.9,
Raft's logs and appenders 2.3, counters 1.4, look-ups of ids 0.6 and warm followers 0.5.

**The limit.** An event needs at least 37 bytes in each of three logs. The disks wrote 140 MB/s while a quarter busy, so twelve might write 7 GB/s, which is 63 million events a second.
The least processor time for one judge, three logs and three counters is [estimated](full-pipeline.md#the-roofline-and-what-stands-in-the-way) at 1.3 µs without the client, which is 73 million on 96 cores.
So the limit is about 63 million a second, and **the cluster's peak is a tenth of it**. At today's own costs, the processors would allow 17 million and the disks 19.

**Why the last were last.** The last server finishes each phase at most 0.12 s after the median one, so there is no long tail among them. They all wait for the same thing: the last ledger's seal. By the code, that queues behind
the batches that its judge has already taken. Under overload the slowest machine sets the rate, since every batch needs every shard. In run D two servers lost 29 and 42% of their time to their hosts and were 20 to 26% idle, while the least disturbed were over half idle.

## What the runs changed

| | 5.0.0 (A, E) | B | 49dfe18c (C, D) |
|---|---|---|---|
| 4.5 million: slowest 1% of verdicts, by minute, s | 11.2, 0.8, 0.9, 12.3 | 1.7, 1.1, 6.6, 5.9 | 1.9, 0.9, 1.4, 0.7 |
| The same: worst lag, s | 4.6 | 0.6 | 0.6 |
| 9 million offered: acknowledged, millions a second | 3.9, 3.7 | | 5.4, 5.8 |
| The same: events still without a verdict when the producers stopped | 5 million | | 41 million |

In B the machines were two thirds idle, and every spike of the waits followed a hand-over of a lead. So the coordination changed: [no lead moves for load](overload.md#leads), and a node leads two shards.
C had no hand-over at 4.5 million. In A to E the sampled counts agreed with the verdicts. B, D and E ended with events that had no definite verdict, so their checks were looser.

**A wrong reading.** In A, B and C the rate fell to between 2.4 and 3.6 million once 9 were offered, with 11 to 14 cores spent on opening slots. That was first taken for a collapse under overload. But the disks had reached
their reserve 20 s into that phase. A node without room passes its leads on at once, to nodes that are about to do the same. D and E were run to tell the two apart. A node now takes no large shard for a minute after its disk was full; that has not been run on these servers.

## What stands in the way

- **Waiting, first.** At its peak the cluster is over a third idle. A producer has one batch in flight for a shard, a shard judges, logs and answers in series, and the slowest shard holds up all batches.
  That order of causes is read from the code; the samples show only that neither cores nor disks are full.
- **Then the work.** Three copies each sort, store and merge every event, which [takes a quarter of the time](full-pipeline.md#where-the-time-goes) and most of the bytes.
- **Disk space** ended these runs before anything else did: about 130 bytes an event stayed on the disks over those minutes.

# Figures of 2.0.0 and 3.0.0

These were measured before the present ledger and estimator. [The manual](../docs/results.md) has today's.

## Ordinary days

These are of paced days, and of versions 2 and 3 of the estimator. Ten million listeners, simulated whole, at epsilon 2 and delta 1e-9. Rows that name no day are the second day's.

| Useful share (right share) | Playlists day | × tuned DP-SQLP | Albums day | × tuned DP-SQLP |
|---|---|---|---|---|
| **The defaults, `estimate`** | 20.9% (77%) | 2.21 | 14.4% (75%) | 2.39 |
| **The defaults, `count`** | 8.9% | 0.95 | 6.2% | 1.03 |
| Without known keys, `estimate` | 19.7% (81%) | 2.09 | 13.6% (79%) | 2.26 |
| With `lookups = "listed"`, `estimate` | 21.6% (72%) | 2.29 | 14.8% (70%) | 2.47 |
| With a catalogue and 3.0.0's preferred keys, `estimate` | 22.1% (81%) | 2.34 | 15.0% (79%) | 2.50 |
| The same, `count` | 16.2% | 1.72 | 10.7% | 1.78 |
| DP-SQLP, tuned | 9.4% | 1.00 | 6.0% | 1.00 |
| The same, lent estimates | 16.7% | 1.77 | 9.9% | 1.65 |
| The same, lent estimates and known keys | 18.1% | 1.92 | 10.7% | 1.78 |
| DP-SQLP as published | 3.3% | 0.35 | 2.2% | 0.36 |
| The plain binary tree | 8.7% | 0.92 | 5.3% | 0.88 |
| Fresh noise on every release | 2.0% | 0.21 | 1.2% | 0.20 |
| One Honaker tree for both counts and selection | 10.6% | 1.12 | 6.4% | 1.07 |

So the mechanism's own gain, over a DP-SQLP that is lent all the post-processing, is 1.16 and 1.34 times.

| | Playlists day | Albums day |
|---|---|---|
| Points and per key; with preferred keys | 210, 5; 160, 5 | 320, 7; 240, 6 |
| Events refused; with preferred keys | 16%; 27% | 19%; 33% |
| Refused at 00:00, 12:00 and 23:00 | 2%, 15%, 27% | 2%, 18%, 34% |
| Keys listed | 32,747 | 36,828 |
| Useful share if looked-up keys count, listed or not | 27.7% | 19.5% |
| Median minutes until one of 12 new hits is listed in the largest region | 117 | 118 |
| If they are among a catalogue's 10,000 releases; with preferred keys too | 91, 84 | 87, 81 |

A catalogue alone leaves the useful share as it is.

In multiples of one Gaussian release, a count's noise has an RMS over the day of 4.29 under self-set caps, 4.93 under fixed
caps, and 3.70 without estimates.

## Heavy days

Forty million listeners at the default settings, without known keys. For each range of sizes one region is simulated, with up to a billion events, and its counts are
multiplied for the others. That multiplies their chance too, so **these figures err low**: with half as many events the first row is 42.1% (59%).

| | Points, per key | Refused | `estimate`: useful share (right share) | `count` |
|---|---|---|---|---|
| Full rate, if the caps cannot rise | 120, 4 | 97% | 45.0% (67%) | 0.2% |
| Second day | 4,000, 23 | 46% | 53.1% (75%) | 7.7% |
| Third day | 7,500, 31 | 30% | 51.9% (78%) | 20.0% |

## The cost of 3.0.0's fixes

`bench/run main --minutes 1 --quick` on one 32-core AMD EPYC machine, offered 1.5 million events a second. The two builds ran in turn, three times each. Each cell is the median, then the range.

| | 2.0.0 | 3.0.0 (61f53bf6) |
|---|---|---|
| Events per CPU-second | 485,500 (379,100 to 497,500) | 438,100 (411,800 to 459,700) |
| Acknowledgements, p50, ms | 179 (179 to 194) | 175 (171 to 186) |
| Acknowledgements, p99, ms | 257 (237 to 931) | 235 (227 to 319) |
| Release lag, s | 0.48 (0.45 to 0.72) | 1.66 (1.17 to 1.90) |
| Memory, MB | 11,443 (11,238 to 11,569) | 12,037 (11,905 to 12,216) |

**A release comes three to four times later.** A minute is now saved before it is published, and a new salt tests every unlisted key again. Each run has one release, and the two causes were not measured apart.
The median throughput is a tenth lower, and the ranges overlap only because one run of 2.0.0 waited for its host's processors. Each sync of a log now also syncs a directory, which may cost more on a slower disk.

## Large clusters

`bench/run fleet` on 3.0.0, with 200 producers, light listeners (65 to 67 events each), a third of the events on one key, and a tenth late. The caps were 672 points and 25 a key, so nothing
was refused. The servers were virtual machines of one core and 4 GiB in three zones, with TLS, real noise and cells. Their speeds differ up to twofold, and their network uses their own core. Each size ran once.
In the rows with a loss, 1% of the servers were killed or frozen for good, 2 s before a minute's end.

| Servers | Offered, millions a second | Minutes | Acknowledged | Ack p50; p99, s | Lag until a release is named; until a chart is served, s | Look-up p99, ms |
|---|---|---|---|---|---|---|
| 258 | 1.5 | 3 | 1.5 | 0.46; 0.63 to 1.03 | 0.5 to 0.9; 0.7 to 1.0 | 34 to 177 |
| | 4.5 | 1 | 4.5 | 0.47; 0.72 | 0.6; 0.7 | 47 |
| | 4.5, with a loss | 3 | 4.4 to 4.6 | 0.47; 0.81 to 1.60 | 0.6 to 1.1; 1.0 to 1.4 | 38 to 51 |
| | 12 | 2 | 12.0 | 0.55; 0.84 to 0.92 | 0.7; 0.9 | 41 |
| | 20 | 2 | 19.9 | 0.77; 1.44 to 1.84 | 1.3 to 2.4; 1.7 to 2.6 | 59 |
| 798 | 1.5 | 1 | 1.5 | 0.76; 0.99 | 1.1; 1.7 | 403 |
| | 4.5 | 1 | 4.5 | 0.65; 0.98 | 0.7; 1.2 | 56 |
| | 4.5, with a loss | 2 | 4.4 to 4.6 | 0.65; 0.83 to 1.58 | 1.1; 2.2 | 47 |
| | 20 | 2 | 19.7 to 20.1 | 0.7; 1.06 to 1.37 | 1.0; 1.5 to 1.8 | 73 |
| | **45** | 2 | **44.0 and 45.2** | 1.1; 3.2 | 3.1 and 1.5; 3.8 and 1.6 | 82 |

The runs took 5.2 and 8.7 billion events, on 536 and 760 million keys. In each, 20,000 values agreed with the acknowledgements within their noise, and read the same again.
They do not show heavy listeners, large state, more than eleven minutes, midnight, a restart or the loss of a zone.

## Faults under load

`bench/run faults --bulk` on five clusters of six one-core, 4 GiB AMD EPYC virtual machines with 8 GiB disks, each sent 330,000 events a second for 22 minutes: about 60% of
what the fastest had held. They had two ledger shards a node, a test clock, no noise, 8,700 points, 31 a key and a lateness of 10 minutes; 84 to 86% of events were counted. Listeners took about 0.6 GB a node at the first
fault and 1.4 to 2 GB at the last three. Each fault struck every cluster once, within 2 s of a minute's end, so the worst is of five samples.

**No count was wrong and no value changed, over 1.8 billion counted events. But every target for acknowledgements was missed, and after two faults by minutes.**

| Fault | Acknowledgements waited, s | Target | Worst release lag, s | Target |
|---|---|---|---|---|
| One machine paused | 1.7 to **3.1** | 2.5 | **3.6** | 3 |
| One cut off | 2.2 to 4.6, and once **19** | 2.5 | **15** | 3 |
| One disk at 30 operations a second; at 4 MiB/s | 1.9 to **4.0**; 2.3 to **3.9** | 2.5 | 1.6; 1.3 | 3 |
| One killed, 15 s into a spike from 110,000 | 2.2 to **3.7** | 3 | 1.4 | 5 |
| One loses power, 3 minutes after a peer's restart | p99 of 2.4 to 3.3, and once **39** | 2.5 | **36** | 3 |
| A second loses power, 30 s after that one's restart | **104 and more** | 10 | **88 and more** | 10 |
| One dead, then another killed and restarted | Some shards went on within 65 s, unasked. All did within 2 minutes in **two clusters of five**. | 30 | | 30 |
| Power loss on all | **350 and more** | 30 | **300 to 540** | 30 |

The last three came before the backlog of the one before had cleared, so their figures overlap; waits reached 490 s. No machine was destroyed. A killed node took 10 to 13 s to start,
30 s or more to vote (target 10 s), and over 2 minutes to be `up` (target 30 s), most of it replaying.

**Only one cluster passed the checker.** In four, recovery outlasted its patience of 2 minutes and the final downloads failed, and in two of those 18.5 million events had no verdict when it gave up. After the
power loss, **the kernel killed three nodes for lack of memory** while they loaded. [The journal](faults-under-load.md) has the causes.

## Faults on separate machines

`bench/run faults --bulk` at commit 00fabdf, with `--rate 200 --bulk-scale 0.006 --patience 2m`, on six clusters of six one-core, 4 GiB AMD EPYC virtual
machines, for 24 minutes. All had TLS, a test clock and a lateness of 4 minutes. A shard's snapshot grew to between 110 and 470 MB, and a node decides two shards.

**110 faults broke no promise, over 1.15 billion counted events. But a restart beside a dead node, or power loss on all, cost up to minutes.**
The checker held 201,000 values against the verdicts, and no cluster needed an operator.

| Cluster | A | B | C | D | E | F |
|---|---|---|---|---|---|---|
| Cells of three | | Yes | | Yes | | Yes |
| Noise | | | Real | Real | | |
| Points (self-set ones are paced) | 8,700 | 8,700 | 5,400, self-set | 5,400, self-set | 5,400, self-set | 8,700 |
| Also | Midnight | Midnight | | | A rollup | Both |
| Events a second | 300,000 | 300,000 | 300,000 | 300,000 | 200,000 | 200,000 |
| Share that the caps refused | 39% | 39% | 67% | 67% | 56% | 32% |

Each cell below has the longest wait for an acknowledgement, in seconds, until the next fault. The faults came in this order, 30 s or more apart.

| Fault | A | B | C | D | E | F | Worst release lag |
|---|---|---|---|---|---|---|---|
| Paused for 11 s | 0.5 | 2.5 | 1.3 | 2.2 | 1.6 | 2.2 | No minute ended |
| Cut off for 11 s | 1.3 | 2.3 | 1.3 | 2.3 | 0.5 | 2.1 | 0.9 |
| Killed and restarted | 1.9 | **7.3** | 2.8 | 2.4 | 1.2 | 2.2 | 1.7 |
| A disk at 30 operations a second | 1.5 | 1.7 | 2.2 | 2.1 | 1.4 | 1.6 | 0.5 |
| All that a node sends is lost, for 11 s | **3.5** | 2.6 | 2.0 | 2.5 | 1.9 | 2.6 | No minute ended |
| Power loss on one | 2.0 | 2.2 | 2.7 | 2.1 | 1.7 | 2.3 | 0.6 |
| A disk at 4 MiB/s | 2.1 | 2.1 | 1.5 | 2.3 | 1.7 | 2.1 | 0.5 |
| A node hears producers but no peer, for 22 s | 2.2 | **5.6** | 1.3 | **6.5** | 1.9 | **5.5** | No minute ended |
| Paused for 25 s | 2.1 | 2.2 | 1.9 | **3.5** | 1.7 | 2.0 | 0.9 |
| An emptied disk | **3.0** | 1.7 | 1.9 | 0.5 | 0.5 | 1.2 | 0.7 |
| A disk from 4 minutes before | 1.4 | 2.1 | 1.3 | 1.4 | 1.5 | 2.7 | 1.0 |
| Three nodes cut off from three, for 11 s | 1.5 | **3.3** | 0.9 | 1.2 | 1.5 | 2.4 | 1.4 |
| One dead, for 95 s | 1.4 | 0.9 | 1.5 | 1.5 | 1.5 | 1.9 | No minute ended |
| 30 s into that, a peer restarts with a disk from 9 minutes before | **114** | **75** | **61** | **62** | **114** | **100** | **124** |
| One of the other three dead, for 85 s † | **30** | **30** | **3.2** | 1.1 | **30** | **22** | **18** |
| 30 s into that, a peer restarts with an emptied disk † | **78** | **145** | **71** | **53** | **125** | **102** | **253** |
| Power loss on all † | **122** | **305** | **82** | **50** | **109** | **139** | **144** |
| A machine destroyed | 1.5 | | 2.2 | 2.2 | 1.5 | | 0.4 |
| 40 s later, a peer killed and restarted | **29** | | **26** | **22** | **34** | | 1.5 |

Bold is over 3 s, or 5 s for a release. † Most clusters had not recovered from the fault before, so these figures overlap. B and F were still moving shards, and so lost no machine.

- The faults were not aimed at a minute's end, so these lags are not the worst case. [Those above](#faults-under-load) were.
- The longest wait of all was **342 s**, in B, where one shard took no events for almost five minutes. That outlasted the lateness, so 3.9 million events were refused as `late`.
- A restarted node took 78 to 170 s to be `up`. Nodes held 75 requests for over 10 s without `retry`, and 369 of 127,000 reads failed on every node tried.
- With noise, the bulk load's counts were checked only to 0.35%. [The journal](real-machines.md#checking-the-new-replication-and-shuffle) says what else was left out.

## One-core servers

`bench/run fleet` on one-core, 4 GiB AMD EPYC virtual machines, with as many producers as servers, on six-core machines. The caps were 285 points and 16 a key, and
the lateness an hour. No event was refused, and the counts were right. Each column is one run, and the columns of a table had the same machines.

| 48 servers, four minutes of 4.5 million a second | 1.0.0 | 2.0.0 (2e9ddcd1) | The same with `cell_size = 8` | Aim |
|---|---|---|---|---|
| Release lag in each minute, s | 1.8, 3.0, 1.6, 1.1 | 0.94, 0.96, 0.81, 0.60 | 0.90, **1.5**, **1.1**, 0.60 | 1 |
| Ack p99, s | 2.2, 1.8, 4.7, 4.1 | **1.9, 2.0, 1.2, 1.6** | **17, 8.9, 3.3, 2.2** | 1 |
| Look-up p99, ms | 161 to 226 | **82 to 133** | **89 to 166** | 25 |

Under that load the median machine was 72% busy and the slowest 100%, as seen from inside. Shares do not follow a machine's speed, so the slowest sets the tail. No server was killed, and
the run with 200 ingest machines was not made.

| 12 servers, a minute at each rate: ack p99, and lag | 1.0.0 | 2.0.0 (6282d45e) |
|---|---|---|
| 1.2 million a second | 1.1 s, 1.2 s | 0.49 s, 0.57 s |
| 1.8 million | 22 s, 2.4 s | 6.3 s, 1.4 s |
| 2.1 million | 22 s, 3.0 s | 7.5 s, 1.6 s |
| 2.64 million | 49 s, 1.3 s | 35 s, 1.5 s |
| The most acknowledged in a minute, a second for each server (aim: 220,000) | 155,000 | **160,000** |

A longer ramp (06fde91d) held 1.5 million with a p99 of 0.62 s, and 1.8 million with 1.06 s. On a saturated machine the network's tunnels took about a quarter of the core, and the host about a fifth.

## The Java client's cost

Measured with `bench/run client` on a shared and heavily loaded 32-core AMD EPYC virtual machine, over TLS, against
stand-in nodes in another process that answer after 10 ms. CPU is the whole process's, with garbage collection and
compilation. Ranges are over 3 runs.

| Load | CPU | Time to a verdict, p50 / p99 |
|---|---|---|
| 1.5 million events a second to 3 nodes (`--seconds 20`) | 0.23–0.30 µs an event, at a load average of 50 to 70 | 98–121 / 194–221 ms |
| 7,500 a second to 48 nodes, on one core (`--nodes 48 --rate 7500 --seconds 60`, one run) | 15% of the core | 258 / 275 ms |

| RPC | Caller | Server |
|---|---|---|
| A call of 100 bytes, one at a time | 24–39 µs | 17–20 µs |
| Each byte of a 1 MiB call | 0.75–1.12 ns | 0.64–1.03 ns |
| An idle connection's heap | 5.5 KB | not measured |

A small call costs two to three times as much when the machine is idle, because it then has to wake a sleeping core.

## The generator's speed

`bench/run generator` measures it. On one core of a shared AMD EPYC (Zen 5) it makes 11 million realistic events a second
as numbers, 7.5 million as bytes, and 18 million listener by listener; `counted` makes 20 and 10 million.

## Many readers

These are of a build on the way to 4.0.0.

One run of `bench/run reads --seconds 20 --warm-seconds 45 --cases tops,risers,look_ups`: three nodes on one core each take 100,000 events a second, list 37,000 keys and publish every 20 s.
Twenty tokens offer 5,000 reads a second over plain HTTP, of which a few are far more common than the rest. Other work shared the cores, at a load of about 100 on a 32-core AMD EPYC, and the nodes could not raise their threads' priorities.

| Reads | Answered a second | Their p50; p99, ms | Verdicts' p99, ms | The release, ms |
|---|---|---|---|---|
| One look-up a second | 1 | 14; 32 | 211 | 307 |
| Tops of up to 100 rows | 5,000 | 17; 531 | 623 | 1,415 |
| Risers of up to 100 rows | 5,000 | 23; 1,639 | 523 | 1,311 |
| Look-ups of one key | 4,991 | 57; 811 | 587 | 1,175 |

## Reads with a catalogue

These are of a build on the way to 4.0.0.

From `bench/run interfaces`: medians of five reads of a release with a million listed keys, in five regions, on three local nodes. Other work kept the 32-core
AMD EPYC at a load of 55 to 75, so an idle one is faster. An artist has 50 tracks and a label up to 20,000. Without a catalogue the download takes 2.5 s.

| Tracks in the catalogue | 1,000 | 5 million |
|---|---|---|
| Storing it, once | 56 ms | 37 s |
| The top 10, with titles | 16 ms | 15 ms |
| The top 10 of an artist; of a search | 96 ms; 97 ms | 260 ms; 55 ms |
| An artist's sum; its hours; a label's sum | 16 ms; 27 ms; 29 ms | 15 ms; 21 ms; 264 ms |
| The top artists of a region; its rising artists | 0.5 s; 0.8 s | 1.2 s; 1.4 s |
| The top artists of all regions | 2.2 s | 3.1 s |
| The whole release as CSV | 2.4 s | 3.0 s |

A ranking of groups fetches every listed row that fits its filters, so it takes about as long as their download, until the node has [merged the release](../docs/internals/releases.md#what-a-node-keeps-of-releases).

## From Kafka

These are of a build on the way to 4.0.0.

`send --kafka --until-end` over 6 million nested records in one partition, with `--where` and `--fallback`, start-up included (391050f0's connector). The broker, the registry and one node shared its
six-core AMD EPYC virtual machine. In the second run every event was a duplicate. **The aim of 500,000 a second is missed.**

| Records a second | JSON | Avro | Protobuf |
|---|---|---|---|
| First run, second run | 375,000, 475,000 | 301,000, 307,000 | 282,000, 284,000 |

## An early 4.0.0 beside Flink

`bench/run peer` at e420c927, on a fresh 32-core AMD EPYC virtual machine that ran nothing else, with 1.5 million events a second offered.
[Running the benchmarks](../bench/README.md#beside-flink) has the method. **Each case ran once, for one measured minute,** in the order of the table, and passed its checks.

| Case | Events per CPU-second | Taken, millions a second | Ack p99, s | Lag, s | Memory, GB |
|---|---|---|---|---|---|
| `heavy`, the machine's first run | 321,100 | 1.50 | 0.30 | 0.40 | 5.8 |
| `flink_heavy` | 516,100 | 1.50 | 0.28 | 0.28 | 13.4 |
| `flink_dedup_heavy` | 158,200 | **1.20** | 16 | 0.20 | 19.3 |
| `hushcount`, with light listeners | 228,700 | 1.50 | 0.32 | 0.50 | 16.9 |
| `flink` | 317,000 | 1.50 | 0.34 | 0.50 | 20.0 |

| Events per CPU-second over | Measured | Target | 3.0.0, on other such machines |
|---|---|---|---|
| Flink's, with heavy listeners | **0.62** | 1.3 | 0.43 to 0.54 |
| Flink's, with light listeners | **0.72** | 2.2 | About 1.4 |
| Kafka and Flink's, without duplicates | **2.0** | 3 | Not measured |

**All three targets are missed, and with light listeners 3.0.0 was twice as fast.** Kafka's producer fell behind in its run, so that ratio compares unequal rates.

A first minute includes much compiling: in `heavy` the servers went from 5.3 cores to 3.2 within it. The workloads have fixed caps, so pacing's cost is not in these figures.
Flink's memory reflects its heap's setting more than its need. The check of counts would have seen an even loss of 2.5% with light listeners, but only one of 16% under the heavy case's large caps.

The cases `http` and `kafka` have no figure from a quiet machine for this release. Their target is 0.6 times the Java client's events per CPU-second; over HTTP, 2.0.0 made half.

## The lag of an early 4.0.0

`bench/run peer --cases CASE --minutes N`, offered 1.5 million events a second, on a 32-core AMD EPYC virtual machine with one disk that ran nothing else. Each row is one run. The builds ran in turn, and 4.0.0's had timers added to the release's steps.
The host was busy during the light runs. The aim is a lag and an ack p99 of at most 0.3 s.

| Case | Build | Verdicts, millions a second | Lag of each minute, s | Ack p99, s | Written to the disk, bytes an event |
|---|---|---|---|---|---|
| `heavy` | 3.0.0 | 1.50 | 1.01 | 0.54 | About 200 |
| | 4.0.0 | 1.50 | 0.295 | 0.294 | About 320 |
| `hushcount` | 3.0.0 | 1.45 | 3.10 | 2.4 | About 260 |
| | 4.0.0 | **1.30** | **0.72** | **13** | About 510 |
| | 4.0.0, five minutes | **1.15** | **0.70, 1.58, 0.54, 1.72, 1.85** | **70** | 440 to 550 |

**With light listeners 4.0.0 does not keep up,** so those lags are of an overloaded cluster. Its rate swung between 0.3 and 2.0 million a second about every 30 s, with most cores idle, which points to the disk.

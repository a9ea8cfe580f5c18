# More events for each CPU-second, without a new ledger

**Local changes make light listeners about a quarter faster, and heavy ones 7%. Twice Flink is far off.** Three nodes hold 1.5 million light events a second only if they do not share a slow disk.
[The results](../docs/results.md#beside-flink) have the final runs. This entry follows [written-bytes.md](written-bytes.md).

## The problem, and the choice of approach

5.0.0 took 1.2 of 1.5 million light events a second on one 32-core machine, at about three quarters of Flink's events per CPU-second. A study measured a new ledger as a patch, in which only the leader works and followers store.
A later attempt at the real thing reached 1.2 times Flink with light listeners and 0.68 with heavy ones. It had a weaker audit and up to twice the memory, never became the default, and its code was lost.
So this round kept the stored formats, the audit and all three copies' work, and took what could be the default at once. No change here needs a release level.

## Where the time goes

These are async-profiler's samples of all processes, in ns an event, at 1.5 million a second on a 32-core AMD EPYC virtual machine. Each column is one run. Light runs lasted two minutes with their files in memory,
which adds about 250 ns of copying to the log, runs and snapshots. Heavy runs lasted one minute on the disk. "After" has all changes below but the last three, and this release's other changes up to then.

| Part | Light, 5.0.0 | After | Heavy, 5.0.0 | After |
|---|---|---|---|---|
| Client | 214 | 226 | 222 | 210 |
| TLS, sockets, validation | 444 | 433 | 272 | 258 |
| Log, syncs, Raft | 294 | 272 | 155 | 182 |
| Judging and look-ups | 938 | 736 | 660 | 533 |
| Checking and summing rows, unpacking and sorting effects | 619 | 579 | 222 | 210 |
| Runs, checkpoints, snapshots | 599 | 573 | 438 | 408 |
| Warm follower, opening slots again | 656 | 16 | 98 | 7 |
| Counters | 538 | 534 | 180 | 157 |
| Collector | 88 | 30 | 34 | 13 |
| Compilers | 292 | 285 | 246 | 227 |
| The rest | 53 | 55 | 53 | 51 |
| **All** | **4,735** | **3,737** | **2,581** | **2,256** |
| Ack p50 and p99, ms | 251, 327 | 177, 292 | 238, 500 | 163, 417 |

The heavy "after" run had a faster moment of the machine: the generator's own work fell from 664 to 583 ns.

## Each change by itself

The gains are the profile's lines above, unless a row names another source. *Side by side* means `bench/run judging-once` for each build at the same time on a busy Xeon, once.

| Change | Gain | Cost |
|---|---|---|
| **A successor stays cold while its slots would open quickly** | 640 ns light, 90 heavy, and 8 of 25 GB of memory. On the Xeon 330 light and 740 with rollups. | See below. |
| **Filters are asked once.** The screening notes which events are surely new, with a small filter of the pass's own ids. The judge then fetches only the line that it will write. | Judging fell by about 200 ns light. That includes what the warm follower no longer pushes out of the cache. Side by side, together with the next row: 2% of three copies' time, and 5% with rollups. | 3 bytes an event during a pass |
| The row check reads each effect once, and short fields are hashed without a loop | With rollups on the Xeon, matching rows fell from 1,159 to 746 ns. Light: 20 ns. | |
| **A young generation of 1,280 MiB** on heaps of 4 GB | 58 ns light, 21 heavy. Under a backlog the collector had taken 212. | About 0.9 GB, and 0.2 s of a start |
| A checkpoint's memory shrinks only after 32 wasteful uses | Its page faults were 75 ns on a fresh machine and 5 on a used one, so the two runs do not show the gain. | |
| **A lane sends as soon as 1 MiB waits** | The median acknowledgement fell by 75 ms. | More entries: 27 ns heavy |
| Counters rest between their checkpoints | Not measured alone | Their journal files live up to 20 s longer. |
| A follower's copy of an entry is not cleared first | About 6 of 28 ns on the Xeon | |
| Counters hash mixed keys by length | 580 to 393 ns with rollups on the Xeon | |
| A look-up of one id scans a run's fingerprints without branches | Not measured; the scan had taken 28 ns. | |
| Nodes of eight processors lead two shards, in clusters of up to 48 | None on 32 cores, which had two. The study found 800,000 a second for 540,000 on eight. | More groups |

### The warm follower against failover time

A kill of one node at the end of those runs cost these seconds, until every shard gave verdicts. Elections also became faster in this release, which hides part of the price.

| | 5.0.0, warm | Cold |
|---|---|---|
| Heavy, small shards, on the disk | 1.65 | 0.42, 0.54 |
| Light, about 0.5 GB a shard, files in memory, on a fresh machine | | 1.85 |
| Light, about 0.85 GB, files in memory | 1.63 | 1.07 |
| The same on a disk that had been overloaded for two minutes | | **3.5** |

The sizes are estimates from the events taken. Release lag ranks above processor time, and a shard of 4 GB took over 5 s to open on eight cores. So the successor stays cold only below 48 MiB for each processor, and below 1.5 GiB.
Shards under 16 MiB stay warm, which costs little. **The gain therefore ends once a shard has outgrown that limit.** At 1.5 million light events a second on three nodes, that is after about four minutes.
It lasts all day for a service with about three hundred million events a day on such machines, and only for the first minutes of Tidewell's day.

## What failed, or was not built

| Option | Result |
|---|---|
| Higher thresholds for the optimizing compiler | Four to six times: no change. Twenty times: compiling fell from 957 to 642 ns, and all else rose by 720. A node compiles some 900 methods in its second minute, and none takes more than 5% of that. |
| `-XX:FreqInlineSize=150 -XX:MaxInlineLevel=9` | Compiling fell by a quarter, and judging and checkpoints rose by as much. |
| `-XX:InlineSmallCode=2500` | Side by side 3% faster in the ledger, and 8% more processor time with the compiler. |
| `sun.misc.Unsafe` in `RawMemory`, and also in `LittleEndian` | Side by side 3% and 3 to 4%. It is marked for removal, and would drop the bounds checks on input. |
| The study's single pass, in which suspects' listeners wait | Not built. The order of judging would depend on the filters, which the listeners share. What is left of the screening takes 60 to 90 ns. |
| No checksum under TLS, and entries as views of their messages | Not built. The checksum does not show in the profile, and the remaining copy takes 22 ns. The study's 150 ns were the difference of two noisy profiles. |
| Rows that refer to the previous row's fields | Not built. By arithmetic it saves an eighth of the bytes with rollups and 2 to 4% of the time, for a new format of entries. |
| A leader that does not check its own rows | Not built. It saves about 30 ns, and its rows could be released before a follower objects. |

One wrong guess was that the disk had become faster: on one machine `dd` wrote 1.3 GB/s for a minute, into files that it deleted at once. On another, random bytes in files that stayed gave 1.7 GB/s at first, and then 350 to 490 MB/s for 24 s.
Another was that two profiles in a row compare. A fresh virtual machine pays its host for each page that it first touches, and the first run took 6,274 ns where the next took 3,833. Later runs touched the memory beforehand.

## The roofline, and what stands in the way

The study's least cost for a design with three logs, one judge and three counters is 1,510 ns for a light event and 1,240 for a heavy one, on a slower Xeon and without Raft, compilers or collector.
Half of Flink is about 1,640 and 880 ns on the EPYC.

- **Heavy listeners cannot reach twice Flink.** The client, the network, three logs and three counters take 800 of those 880 ns, before any judging.
- **Light ones need the other ledger, and more.** The three copies' rows, runs and checkpoints take about 1,000 ns. Without two thirds of that, an event would still take about 2,900.
- **No single piece is left to tune.** No method has more than 3% of the samples.
- **One shared disk needs under 290 bytes an event,** at 430 MB/s. Three logs take 172, runs 85, images and ids 65, and counters 56. Nearly all of that is hashes and track ids, which do not compress. Only a ledger without runs fits.

## The Kafka case

`peer --cases kafka` had ended in an error in three runs of 4.0.0, whose messages were not kept. Four runs passed now, three of them far behind the offered rate. Pausing the nodes in turn for 3 s did make it fail: "of 4,650,000 events the cluster counted 4,636,360".
The trial wanted a `counted` verdict for every event, but one whose first answer was lost comes back as `duplicate`. It now allows for those, and prints both numbers. In the same trial they then agreed exactly, at 2,536.

## The figures that these runs replace

### Beside 4.0.0

`bench/run main --minutes 1 --quick` on a fresh 32-core AMD EPYC virtual machine with one disk. 5.0.0 (fb275b41) and 4.0.0 ran in turn, three times each. Neither holds the 1.5 million light events a second that were offered.

| Release | Thousand events per CPU-second | Taken, millions a second | Lag, s |
|---|---|---|---|
| 5.0.0 | 211, 229, 245 | 1.19, 1.29, 1.28 | 0.51, 1.76, 0.95 |
| 4.0.0 | 201, 232, 261 | 1.30, 1.47, 1.30 | 0.56, 0.56, 0.57 |

### Beside Flink

`bench/run peer --minutes 3` on a fresh 32-core AMD EPYC virtual machine with one disk, which ran nothing else, with 1.5 million events a second offered. [Running the benchmarks](../bench/README.md#beside-flink) has the method.
3.0.0 (404420b2) and 4.0.0 (cc3f63ea) ran in turn, three times each, and Flink once between them. All passed their checks. The host had other tenants, and the runs vary widely.

| Listeners | Program | Thousand events per CPU-second | Taken, millions a second | Ack p99, s | Worst lag, s | Memory, GB |
|---|---|---|---|---|---|---|
| Heavy | 4.0.0 | 428, 324, 294 | 1.50, 1.50, 1.47 | **1.9, 9.7, 4.5** | **0.41, 0.97, 0.63** | 11 to 15 |
| | 3.0.0 | 228, 226, 242 | 1.31, 1.37, 1.47 | 27, 17, 13 | 2.5, 2.2, 1.8 | 10 to 12 |
| | Flink | 418 | 1.50 | 0.11 | 0.35 | 18 |
| Light | 4.0.0 | **184, 202, 185** | **1.02, 1.20, 1.15** | **58, 39, 44** | **1.2, 1.7, 1.1** | 28 to 33 |
| | 3.0.0 | 377, 339, 401 | 1.50, 1.46, 1.50 | 4.5, 9.7, 2.6 | 4.6, 8.0, 3.2 | 28 |
| | Flink | 188 | 1.50 | 3.9 | 0.63 | 33 |

**By the medians, 4.0.0 is 1.4 times as fast as 3.0.0 with heavy listeners, and half as fast with light ones, whose rate it does not hold.** Its three copies wrote 240 to 300 bytes for a heavy event, and 420 to 440 for a light one.
**No run met the aim of 0.3 s for the lag or the ack p99.** No heavy run of ten minutes is among them.

| Events per CPU-second over | Measured | Target |
|---|---|---|
| Flink's, with heavy listeners | **0.78** | 1.3 |
| Flink's, with light listeners | **0.98** | 2.2 |
| Kafka and Flink's, without duplicates, heavy | **2.1** | 3 |
| The Java client's, over HTTP | 0.67, 0.68, 0.72 | 0.6 |
| The Java client's, from Kafka | **Not measured** | 0.6 |

The last three rows are from a second such machine, at 496ae996. There `heavy` made 375,000 and `flink_dedup_heavy` 177,000, once each; the latter took only 1.23 million a second, so the rates were unequal. All three runs of `kafka` ended in an error.
With light listeners and one measured minute, that build made 254, 246 and 252 thousand, in turn with 115, 143 and 143 for the first baseline (680604e). HTTP is compared with those runs.

The ratios to Flink rest on one run of it, and depend on a run's length: over one minute, on another machine, it made 516,000 with heavy listeners and 317,000 with light ones. The workloads have fixed caps, so pacing's cost is not in these figures.
Flink's memory reflects its heap's setting more than its need. The check of counts would have seen an even loss of 0.5% with light listeners, and of 4% with heavy ones.

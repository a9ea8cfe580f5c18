# The main job on three large nodes

**Light listeners still cost much more than in 3.0.0, and one shared disk does not hold 1.5 million of their events a second** ([H94](bugs/H94.md)). This entry says where the time and the bytes go,
and what local changes gained. All runs are `bench/run peer`, with three nodes on one 32-core AMD EPYC virtual machine. [written-bytes.md](written-bytes.md) has what came next.

## Where the time goes

These are async-profiler's samples of all three nodes over one minute on a quiet machine, with light listeners, before the changes below. The runs made 341,200 and 178,200 events per CPU-second.

| ns an event, over all nodes | 3.0.0 | 4.0.0 at e3832a16 |
|---|---|---|
| Judging | 750 for two copies, with their rows | 810 for one |
| Checking and summing rows, and sorting effects into slots, on three copies | | 670 |
| Runs and checkpoints, on three copies | | 500 |
| The warm follower, and opening slots again after checkpoints | | 490 |
| Counters | 730 | 640 |
| Connections, TLS and the log | 510 | 890 |
| Snapshots | 50 | 150 |
| The optimizing compiler, which counts for less in a longer run | 110 | 310 |
| Garbage collection | Under 50 | 180 |

No method has more than 5%. The guess had been that one part was at fault, such as the kernel, the collector or the look-ups of ids, which took 1%. But the cost is the design's:
an effect is judged once, replayed once, and checked, written twice and merged by each of three copies. That pays where judging is dear and many events are refused, and a light listener's event is neither.

## The disk

Six `dd` loops that wrote new files of 8 MiB, direct and synced, got 2,200 MB/s for the first 12 GB, and **400 MB/s from then on**. That explains the rate's falls about every 30 s.
3.0.0 writes 350 MB/s at 1.5 million events a second, and 4.0.0 would need about 720. Each copy writes 67 bytes an event to its log, 38 to its runs, 29 to its outbox, 16 for counters, and the rest in checkpoints.

## What each change gained

The first rows compare nodes of one cluster that ran different builds, at 900,000 light events a second on a machine at a load of 60 to 90. The figures are samples of 5 ms, of about 12,000 to 15,000 for a node.
Nodes of one build differed by 5% in all, and by a third in judging, so small gains could not be told from noise.

| Change | Before, after |
|---|---|
| A slot writes to a new page before it reads it, and gets huge pages once it has grown large. Together with fewer layers for an overfull filter of ids. | Page faults 1,704 to 1,312 and 1,550 |
| With 32 processors, four segments of log between snapshots, not one | The supervising threads 435 to 188 |
| A warm slot keeps its collected effects while others are opened again, and a large machine collects 1 MiB | Replaying 840 to 717 and 798 |
| The hashes of tallies' keys are remembered | Hashing rows 294 to 232 |
| A large machine's tails are twice as long | Reads 2.97 to 1.94 GB, writes 11.5 to 10.8 GB, checkpoints 1,122 to 988. Opening has more to replay; that was not timed. |
| A leader keeps its buffers between entries; small reads get small buffers | Nothing that stood out from the noise |
| A checkpoint writes to new pages first; a heavy listener's plays are sorted by counting | Not timed alone. They had been 1.3% and 1.6% of a profile. |

On the quiet machine all of these together gave 198,500 and 206,100 with light listeners, for 178,200. With heavy ones they gave 300,300 and 333,600, which is within the earlier runs' range.

**Fewer shards gained as much as all the rest.** These are single runs of a minute on the quiet machine. The nodes were told of 32, 16 and 15 processors, which also sizes their pools.

| Ledger shards | Heavy, events per CPU-second | Light | Light, acknowledged a second |
|---|---|---|---|
| 9 | 300,300 | 206,100 | 1,349,000 |
| **6: chosen** | 381,000 | 239,400 | 1,329,000 |
| 3 | 405,700 | 236,400 | 1,119,000 |

## Tried or weighed, and not taken

| Option | Why not |
|---|---|
| `-XX:InlineSmallCode=2500` | The compiler took 2,370 samples for 1,338, and the node 6% more in all. |
| A young generation of 1,300 MiB | Collecting took 231 samples for 848, mostly by sparing the first faults of a growing heap. Nodes of all sizes share one file of options, and a large heap's young generation grows by itself. |
| Tails four times as long | 255,900, with six shards and that young generation. But its checkpoints mostly fell outside the measured minute, and each would keep all shards' runs waiting for longer. |
| No outbox files, by taking a snapshot only after each minute's rows are trimmed | Not built. By arithmetic it saves a sixth of the bytes, which is not enough for this disk, and a restart would replay a minute of log. |
| No warm follower while a shard is small | Not built. It would help a short benchmark, and no real day. |

To fit that disk, a copy would have to write neither runs nor an outbox. To match 3.0.0's time, it would also have to do without the third copy's rows and checkpoints. Those are what recovery in seconds and the audit rest on.

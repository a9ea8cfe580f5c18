# A lean path through Ratis

## The problem

A Raft group cost far more than its events. Six nodes with the threads of a one-core machine, at 18,000 events a second each, used about
a third of a core each, and were woken 1,500 times a second. Recovery wants up to eight leads a node, so this cost would have multiplied.

async-profiler ran on every process of `bench/run peer`, on a crowded machine, so shares mean more than times.

| Share of all CPU time | Three nodes, heavy listeners, a million events a second | Six small nodes, 108,000 a second |
|---|---|---|
| Judging, files and applying | 53% | 29% |
| Snapshots; half of the first figure read the outbox again | 11% | 2% |
| Counters and their feed | 6% | 5% |
| Sockets, TLS and checking batches | 6% | 11% |
| The log and its syncs | 4% | 21% |
| Appenders and Ratis's other threads | 3% | 11% |
| The client | 7% | 4% |
| Compilers and the collector | 8% | 10% |

An entry passed through five threads on a follower before it was applied. Each wake-up began with cold caches, and cost 100 to 200 µs with the work that followed.
Every entry also made a new AES cipher, for 1.5% of the small nodes' time. And a lone producer got an entry for each round trip, some 27 a second and shard
where pacing allows 6: the leader took it for a caller who waits for each answer.

## What changed

The last column is each part's own threads, in milliseconds of CPU time a second over three nodes with six leads each and 16 producers. The two builds ran side
by side, once. Changes in one row were not measured apart.

| Change | Before; after |
|---|---|
| One `AppenderThread` for all of a node's groups, with answers taken on the thread that reads them. A `CommitSignal` that cannot be lost, in place of Ratis's look every 100 ms. | Appenders, appliers and Ratis's leader threads: 272; 174 |
| A follower writes and answers on the thread that took the batch. The log reuses its cipher. | The pool and Ratis's server threads: 391; 256 |
| No pause monitor, which was a thread for each replica | 31; 0 |
| All of a node's shards make their entries on one beat. | The leading thread: 61; 21. Judges: 185; 135 |
| A `Cork`: what a round has for one node leaves in one TLS record and one packet. Idle groups' heartbeats fall into step, and so share a packet too. | Network threads: 220; 191 |

| Other changes | What the part had cost in a profile |
|---|---|
| A client's lane gathers for the whole 160 ms while its caller keeps sending. | The difference between one producer and 32, below |
| One array serves a replica's log, machine and messages (`EntryBytes`). Of eight copies of an entry over three nodes, two are left, and the encrypted part. | 0.1 to 0.15% for each copy |
| No sampling of exemplars for the counters of every message | 13 wake-ups a second, and 0.3% |
| The Kafka connector waits up to 50 ms to fill a fetch, and parses on other cores only when it is behind. | Fetching 4%, and other cores' threads 4% |

All of them together, on a quiet 32-core machine, against the same commit with these changes reverted. The builds took turns, with two measured minutes
after 20 s. Five clusters ran at once on separate cores, and saturated their one disk, so acknowledgements stalled for seconds in every run.

| | Before | After |
|---|---|---|
| Six small nodes at 18,000 events a second each, one producer: a node's cores | 0.36, 0.29, 0.33 | 0.22, 0.22, 0.22 |
| Its wake-ups a second | 1,504, 1,352, 1,519 | 687, 698, 687 |
| The same with 32 producers: cores | 0.31, 0.27, 0.27 | 0.23, 0.25, 0.24 |
| Wake-ups | 916, 829, 882 | 745, 834, 718 |
| Threads | 112 to 115 | 100 to 103 |
| Three nodes, heavy listeners, 500,000 a second: events per CPU-second | 236,700 (the machine's first run), 274,200, 272,700 | 296,300, 287,300, 292,800 |

**The aim of halving a small node's CPU time is missed:** it fell by a third with one producer, and by an eighth with 32. What is left is flat.
The largest parts are producers' requests, compiling, and the two syncs of each entry.

## Tried or weighed, and not done

**A cheaper sync.** An entry's data is synced, then the replica's `intact` mark is renamed and its folder synced. The second sync tells a damaged last entry from a torn one.
A C program tried other ways in turn, with 32 KiB entries on ext4 without a journal:

| | CPU, µs | Median wait, µs |
|---|---|---|
| **As it is** | 246 | 890 |
| The mark overwritten in place | 252 | 863 |
| A reused segment, so that the data's sync changes no metadata | 202 | 731 |
| No second sync, which would weaken the promise | 180 | 526 |

**One sync for all of a node's groups** needs one log for the node. Each replica's folder now stands alone: it is checked, erased, set aside and recognized as an old copy by itself.
Syncs are 10% of a node with six leads, and 4% with one. That did not seem worth reopening all of those proofs. It would matter on a disk that is short of operations a second.

**An entry on every second beat,** with eight leads a node and 16 producers, took 15% less CPU time. The median acknowledgement rose from 0.2 to 0.6 s.
That was one pair of runs on a crowded machine.

**One heartbeat message for all groups** would make each group's answer wait for the slowest one's lock. Sharing a packet gains most of the same and changes no protocol.

**Options of the JVM** gained nothing. Each ran three times beside the usual options, with heavy listeners:

| Option | Events per CPU-second, against the usual |
|---|---|
| `InlineSmallCode=2500`, the JVM's default | -4 to -5% |
| No compact object headers | -1 to -2% |
| The optimizing compiler's thresholds five times as high | 0 to -2% |
| Less unrolling, and no unswitching or partial peeling of loops | -1 to -4% |

## One failure of the soak test

`SoakTest` passed after the change of threads, and failed once after the later changes, at low priority on a machine with a load of 200. Its group of two did not acknowledge
its first entry within 40 s of the JVM's start, before any fault. Three other groups' first elections broke off in the same seconds, so a starved process is the likely cause. That is not proven.

## Wrong guesses

- Protocol Buffers' copies were expected to be a large part. All of them together were about 1%.
- The transport was thought to hold the way to twice Flink. At full rate it was a seventh of the time, and 7% was gained.

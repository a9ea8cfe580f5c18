# What tuning could still gain

**Nothing was kept.** No option or limit gained more than 2% all day long, and none brings a light event near the 290 bytes that one shared disk allows. This entry follows [full-pipeline.md](full-pipeline.md).

## The problem

6.0.0 made 0.90 of Flink's events per CPU-second with light listeners and 0.77 with heavy ones, against targets of 2.0 and 1.1. Three nodes on one disk took 1.3 of 1.5 million light events a second.
Only changes without a new format, and with little risk, could still go into the release.

## Method

Runs in a row differ by a tenth on the 32-core AMD EPYC virtual machines, which have no AVX-512. So four clusters ran at the same time with their files in memory, one of them unchanged, under async-profiler.
Two unchanged clusters then agreed to 1.2%. Figures are ns an event over all processes, of one measured minute unless they say otherwise, and each row compares only within itself.
The rates were low enough for four clusters' memory, so compiling weighs twice as much as at 1.5 million a second.

## Options of the JVM

| Option | Load, a second | Unchanged | Changed | Where |
|---|---|---|---|---|
| No compact object headers, which aligns byte arrays | Light, 600,000 | 4,658 | 4,704 | |
| `InlineSmallCode=1500` | The same | 4,658 | 4,890 | Compiling rose by 232, and all else stayed. |
| | Heavy, 1 million | 3,030 | 3,144 | Compiling rose by 157, and all else fell by 44. |
| Only the optimizing compiler | Light, 600,000 | 4,658 | 5,165 | Compiling fell by 127. Raft's code stayed interpreted. |
| No unrolling of loops | The same | 4,643 | 4,815 | Hashing loses its vectors. |
| Huge pages and higher thresholds in `malloc` | The same | 4,643 | 4,684 | Page faults are only 16 ns. |
| A young generation twice as large | The same | 4,277 | 4,255 | 1.8 GB more memory |
| `LoopUnrollLimit=200` | Rollups, 160,000 | 14,699 | 14,760 | |
| `LoopMaxUnroll=4` | The same | 14,699 | 14,993 | |
| [Forced inlining](../experiments/node-tuning) of short copies and field hashes | The same, three pairs | 14,699, 14,765, 14,586 | 14,294, 14,415, 14,455 | Checking rows fell by 107 to 121, and judging by 38 to 85. |

The inlining is a real gain of 1.2% by those two lines, and was not timed alone with light listeners. It was left out since it names classes in the node's options, where a rename ends it without a word. [Such lists were deleted once](cold-start.md#the-lists-were-deleted).
A run of rollups with `InlineSmallCode=1500` and `MaxInlineSize=70` ended in an error whose message was not kept. Its four clusters came near the machine's memory.

## A large node's limits

| Change | Load, a second | Unchanged | Changed | Checkpoints |
|---|---|---|---|---|
| Tails twice as long, and at least 128 MiB | Heavy, 1 million | 3,030 | 2,924 | 432, 311 |
| | Light, 600,000 | 4,277 | 4,527 | 270, 458 |
| | Rollups, 250,000 | 14,086 | 13,943 | 946, 1,099 |
| Only the 128 MiB, over two minutes | Light, 400,000 | 4,715 | 4,636 | 307, 312 |
| Slots of 8 MiB in place of 24 | Light, 600,000 | 4,277 | 4,237 | 270, 187 |
| The same over two minutes | Light, 400,000 | 4,715 | 4,854 | 307, 282 |
| A third as many snapshots, and runs twice as large | Heavy, 1 million | 3,030 | 2,969 | 432, 418 |
| | Rollups, 250,000 | 14,086 | 13,897 | 946, 881 |

Longer tails gain 3.5% with heavy listeners, but memory holds a heavy day's tails below today's limit from about its fourth hour on. So the benchmark would gain, and users hardly. Rarer snapshots would triple a restart's replay.
Checkpoints come at growing intervals, so a short run's figure depends on how many fall into it. That is the likely reason for the 187 and the 458; the first did not come again.

## Why there is no more

The profile is flat. With light listeners no method of a node has over 2.2% of the time. All checksums together have 2.6%, all copying of arrays 2%, and code that is not yet optimized 7.5%.
Over HTTP it is the same: reading, decrypting and parsing the lines are the largest part, at about 5% on a busy Xeon.

By arithmetic, the bytes that could go without a new format are the counters' journal, about 27 of 399, and the rest of the outbox, about 20. That leaves 350. Without the journal a release waited 1 to 4 s, so neither was built.

## Ten minutes

These are single runs of `bench/run peer --minutes 10 --failover` at 3bd4858a, with three nodes on one disk. Both passed their checks, which would have seen an even loss of 0.2% and 2%.

| | Light, 800,000 a second | Heavy, 1.5 million |
|---|---|---|
| Taken | All | All, but 1.27 million in the fourth minute |
| Thousand events per CPU-second | 288 | 399 |
| Servers' cores: first minute; last | 2.9; 2.6 | 4.0; 2.8 |
| Ack p50; p99, s | 0.22; **1.8** | 0.22; **11** |
| Worst lag, s | 0.50 | 0.73 |
| Bytes written an event | 424 | 257 |
| Memory, GiB | 34 | 21 |
| A kill of one node at the end, s | **3.3** | 1.5 |

The disk took 340 and 385 MB a second, which is what it sustains in its slow phases. The heavy run's host also withheld a twelfth of the processor time that it used.
Light listeners at 1.5 million were not tried for ten minutes, since their files would not fit that disk.

## HTTP and Kafka

`bench/run peer --rate 400k` at 3416896a, with the three cases in turn. All passed their checks. In the third round the host withheld a fifth of the processor time.

| Way in | Thousand events per CPU-second | Over the Java client | Ack p99, s | Worst lag, s |
|---|---|---|---|---|
| Java client | 224, 232, 137 | | 0.23, 0.24, 0.29 | 0.29, 0.38, 0.77 |
| HTTP | 149, 163, 97 | 0.66, 0.70, 0.70 | 0.33, 0.32, 0.39 | 0.37, 0.31, 0.83 |
| Kafka | 144, 139, 90 | 0.64, 0.60, 0.66 | | 0.36, **3.9**, 0.95 |

The rate is what one disk holds beside three brokers. Fixed costs weigh more there than at 1.5 million, which favours both ratios. The earlier 0.5 for Kafka compared unequal rates.
The cause of the lag of 3.9 s was not found. One more run of Kafka, with a profiler attached to its connectors, ended in an error whose message was not kept.

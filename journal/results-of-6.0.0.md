# 6.0.0 beside 5.0.0

These comparisons stood in the results of 6.0.0. [The present ones](../docs/results.md) keep its own figures.

## Beside Flink

`bench/run peer --minutes 1` on a fresh 32-core AMD EPYC virtual machine with one disk, with 1.5 million events a second offered. 6.0.0 (18130656), 5.0.0 (be3492ed, with the same benchmark code)
and the first baseline (680604e, with its own) took turns, three times each. Flink ran once for each load, between them. All passed their checks. The machine's memory had been touched beforehand, and its host had other tenants.

| Listeners | Program | Thousand events per CPU-second | Taken, millions a second | Ack p99, s | Worst lag, s | Bytes written an event | Memory, GiB |
|---|---|---|---|---|---|---|---|
| Light | 6.0.0 | 287, 267, 253 | **1.37, 1.43, 1.32** | **6.9, 6.7, 11** | **0.94, 1.1, 1.2** | 359 to 378 | 18 to 19 |
| | 5.0.0 | 238, 237, 219 | 1.38, 1.30, 1.18 | 6.8, 8.6, 15 | 0.76, 0.89, 2.6 | 376 to 391 | 20 to 23 |
| | Baseline | 158, 148, 129 | 1.25, 1.29, 1.20 | 11, 7.5, 15 | 0.95, 0.57, 0.91 | | 18 to 22 |
| | Flink | 308 | 1.50 | 0.44 | 0.44 | | 20 |
| Heavy | 6.0.0 | 420, 414, 395 | 1.50 | **2.9, 1.6, 2.1** | 0.38, 0.30, 0.29 | 245 to 262 | 7 to 9 |
| | 5.0.0 | 384, 424, 345 | 1.50, 1.50, 1.47 | 0.42, 0.62, 1.9 | 0.39, 0.29, 0.69 | 256 to 262 | 6 to 7 |
| | Flink | 668 | 1.50 | 0.03 | 0.10 | | 13 |

| By the medians | 6.0.0 | 5.0.0 | Target |
|---|---|---|---|
| Events per CPU-second over Flink's, light | **0.87** | 0.77 | 2.0 |
| The same, heavy | **0.62** | 0.57 | 1.1 |
| The same over the baseline's, light | 1.80 | 1.60 | |
| Ack p99, light and heavy | **6.9 s, 2.1 s** | 8.6 s, 0.62 s | 0.3 s |
| Worst lag, light and heavy | **1.1 s**, 0.30 s | 0.89 s, 0.39 s | 0.4 s |
| Bytes written for a light event | **364** | 385 | 220 |

**With light listeners 6.0.0 does 1.13 times as much for a CPU-second as 5.0.0. With heavy ones it does 1.08 times as much, which is within the runs' spread, and its slowest 1% waited longer in all three rounds.**
That cause was not found; 6.0.0 always ran first. It is behind Flink with both loads, and one shared disk does not hold the light rate. One minute understates the waits, since the backlog goes on growing.
The check of counts would have seen an even loss of 1 to 3% with light listeners, and of 12 to 27% with heavy ones.

Runs of two minutes at 66992f18, with Flink three times too, gave 1.26 and 1.07 times 5.0.0, and 0.90 and 0.77 times Flink. There the slowest 1% of light events waited **12 to 18 s**.
That disk sustains 350 to 490 MB a second in its slow phases, and the three nodes need 600. With their files in memory, a run at 8d860a3a held 1.50 million, with an ack p99 of 0.29 s. So did 5.0.0, with 0.33 s.

About half of the gain with light listeners comes from [successors that stay cold](../docs/internals/ledger.md#leaders-warm-and-cold-followers), and **ends once a shard needs over 1.5 GiB**, after about four minutes at this rate.
A kill of one node with a cold successor cost 1.1 and 1.8 s with the files in memory, and **3.5 s** on the overloaded disk. [The journal](full-pipeline.md) has the profile and each change's gain.

The light and heavy workloads have fixed caps, so pacing's cost is not in their figures. Flink's memory reflects its heap's setting more than its need.

7.0.0 (e4907f37) took turns with 6.0.0 on another such machine, without Flink, and does as much for a CPU-second. With light listeners it took 283, 290 and 284 thousand events against 239, 282 and 288. With heavy ones it took 431, 366 and 388 against 418, 363 and 416.

### Rollups, other ways in, and longer runs

These ran in turn on another such machine, three times each for one minute, at 3416896a. All passed their checks. A busy host slowed the third round of the ways in.

| Load | | Thousand events per CPU-second | Ratio, by the median round | Target |
|---|---|---|---|---|
| Default caps with three rollups, 250,000 a second | 6.0.0 | 100, 93, 103 | **1.18** | 2 |
| | 5.0.0 | 93, 79, 87 | | |
| Light, 400,000 a second | Java client | 224, 232, 137 | | |
| | HTTP | 149, 163, 97 | 0.70 | 0.7 |
| | Kafka | 144, 139, 90 | 0.64 | 0.6 |

With rollups both releases write 1,200 to 1,350 bytes an event, and 6.0.0's ack p99 is worse: 0.30 to 0.40 s against 0.24 to 0.32. Fixed costs weigh more at 400,000 a second than at 1.5 million, which favours HTTP and Kafka. One Kafka run had a lag of **3.9 s**.

| Ten minutes, once each, at 3bd4858a | Thousand events per CPU-second | Ack p99, s | Worst lag, s | Bytes an event | Memory, GiB | Then a kill of one node, s |
|---|---|---|---|---|---|---|
| Light, 800,000 a second | 288 | **1.8** | **0.50** | 424 | 34 | **3.3** |
| Heavy, 1.5 million | 399 | **11** | **0.73** | 257 | 21 | 1.5 |

Both took what was offered, with the disk near its limit. [The journal](last-tuning.md) has the details, and the tuning that gained nothing.

## Twelve servers

[`bench/run fleet`](../bench/README.md#runs-on-many-machines) on twelve virtual servers of 8 cores and 32 GiB, with ten producers, light listeners, a third of the events on one key, TLS and real noise.
Each figure is from one run of a few minutes, so the servers held far less than a day's state. 6.0.0 is 49dfe18c. The releases shared their machines only for the last row.
[The journal](where-the-time-goes.md) shows where the time goes.

| Offered, millions a second | Release | Acknowledged | Ack p99 by minute, s | Worst lag, s |
|---|---|---|---|---|
| 1.5 | 6.0.0 | 1.5 | 0.36 to 0.41 | 0.37 |
| | 5.0.0 | 1.5 | 0.37 to 0.57 | 0.24 |
| 4.5 | 6.0.0 | 4.5 | 0.69 to 1.88 | 0.56 |
| | 5.0.0 | 4.3 to 4.7 | 0.78 to 12.3 | 4.6 |
| 9 | 6.0.0 | **5.4 to 5.8** | The backlog grows. | 0.98 |
| | 5.0.0 | 3.7 to 3.9 | The same | 0.65 |

## Overload

6.0.0 (81160ea7) and 5.0.0 each ran with its own client and after `hushcount train`. A node had one pinned core of a Xeon virtual machine whose disk other work shared, with TLS, real noise, light listeners and a third of the events on one key.
The tables have the worst of three runs, but 5.0.0's goodput of two. [The journal](overload.md) has every run, and `bench/run overload` measures goodput at several rates.

| Five nodes with 40 to 70% of a core, offered a million events a second for a minute | 5.0.0 | 6.0.0 | Aim |
|---|---|---|---|
| Goodput: events a second whose whole batch is answered | 321,000 | 365,000 | |
| As a share of what is judged | 61% | 95% | 90% |
| Longest wait of a probe | 8.3 s | 4.2 s | |
| Release lag | 3.6 s | 1.2 s | 3 s |

The share rose largely because less is judged ahead. With one node of five at 35% of a core, untrained and offered 1.5 million (01bd4bf6), it was only **77 to 81%**.

The faults struck three nodes at 150,000 events a second, with at most 0.25 GB a shard. The aims are set for 70% of the peak and 1.3 GB, which was not run. Every event got a verdict, and the hot key's counts agreed.

| Longest wait of a probe, s | 5.0.0 | 6.0.0 | Aim |
|---|---|---|---|
| Others resend their last 3 s | 8.0 | 0.9 | 1 |
| One kill | 1.4 | 0.4 | 2 |
| A pause of 5 s | 1.3 | 1.5 | 2 |
| A graceful restart | 2.7 | **1.1**, and 1.7 in an earlier run | 1 |
| A second fault | 12 | **24**, and 10 and 11 in the other runs | 10 |
| A kill of all nodes | 26 | **32**, and slower than 5.0.0 in every run | 15 |

# Runs of builds up to 1.0.0

These were the manual's figures at that release. [Results](../docs/results.md) has today's.

## On one machine

Measured on a fresh 32-core AMD EPYC virtual machine that ran nothing else, on a host with other tenants. The three nodes share
one disk. 1.5 million events a second were offered for one measured minute. `bench/run peer` (c4296f6) and the first commit that
did the whole job (680604e, with `bench/run main --minutes 1 --quick`) ran in turn, three times.

| | Events per CPU-second | Verdicts, millions a second | Ack p99, s | Release lag, s |
|---|---|---|---|---|
| **hushcount** | 335,600, 361,600, 325,500 | **1.48**, **1.47**, 1.50 | 0.99, **1.4**, 0.26 | 0.45, 0.32, 0.48 |
| Flink | 331,900, 327,700, 309,000 | 1.50, 1.50, 1.50 | 0.33, 0.33, 0.32 | 0.44, 0.60, 0.50 |
| The baseline | 112,300, 135,700, 140,700 | 1.25, 1.31, 1.50 | 15, 6.8, 1.2 | 0.96, 0.64, 1.1 |
| Over HTTP | 189,700, 204,700, 204,800 | 1.50, **1.47**, 1.50 | **1.3**, **1.7**, 0.50 | 0.53, 0.42, 0.50 |
| Mostly capped | 487,400, 524,400, 493,000 | 0.19 counted, the rest refused | 0.22, 0.21, 0.21 | 0.20, 0.20, 0.20 |

**Twice Flink's efficiency is missed.** Three synced copies reach 1.01 to 1.10 times Flink's one unsynced copy, and 2.5 times the baseline.
The host was busy during the baseline's first run. Three of the six runs with every event counted fell behind by 1 to 2%. In the one
such spell that was ever traced, the shared disk's syncs were slow for half a minute.

The other cases are single runs, on other machines:

| Case | Commit | Events per CPU-second | Verdicts, millions a second | Ack p99 | Worst lag |
|---|---|---|---|---|---|
| A third on one key | 506a67a | 307,500 | 1.50 | 0.2 s | 0.8 s |
| Three minutes, with look-ups | 506a67a | 281,900 | 1.49 | **1.9 s** | **1.2 s** |
| Flink, mostly capped | bf2fd6b | 671,700 | 1.50 | 0.1 s | 0.2 s |
| Flink fed by Kafka, while the host was busy | bf2fd6b | 130,900 | **1.16** | 15 s | 1.1 s |

The row marked * is from a machine that other work overloaded. Each figure is from one run unless it is a range.

| | Aim | Measured | Command, after `bench/run` |
|---|---|---|---|
| HTTP beside the Java client | Half | 0.57, 0.57 and 0.63, in the runs above | `peer` |
| Counter memory for each key | 48 bytes | 33.0; on a node that spills, about 12 more in its scratch files | `counter` |
| State twice the size of memory * | Right, and usable | With 2.1 GiB of counters in a 1 GiB cgroup: right counts, 214 ns a row, look-up p99 6.9 ms, 100,000 keys in 5.4 s. That was before spilled keys had [a file of ids](counter-storage.md#look-ups-of-spilled-keys). fb1e22d has only spilled as on 1 GiB with no limit, so with its files cached: right counts, p99 3.1 to 3.6 ms, 100,000 keys in 1.1 to 1.2 s. | `counter --shards 8 --keys 19000000 --minutes 330 --rows 750000 --listed 30000` |
| A look-up under full ingest | p99 25 ms | p50 12, p90 15, p99 24 ms, asked by a process of its own with a blocking client (506a67a). See also [separate machines](#on-separate-machines). | `main --probe` |
| 100,000 keys; a day's series | 1 s; 50 ms | 0.70 s; 25 ms (d3fd949) | `interfaces` |
| A release of a million rows | 2 s | 1.3 s as NDJSON, 1.2 s as CSV and 1.8 s as Parquet (d3fd949) | `interfaces` |
| A restarted node | 30 s, with a full day | [On one core](#restarting-with-a-days-state), one of three nodes serves in 4 to 5 s and is ready in 17 to 23 s. A lone node serves in 25 to 28 s with a real day's log, and in **26 to 43 s** with the longer log of a spike (fb1e22d). | `day --restart` |

A node spends about 1 µs on each event that it holds a copy of, and the client 0.35 µs in this workload. [The journal](hot-path.md)
has the profile and the next bottleneck. On a busy single core, a node must be allowed to raise its threads'
priorities: as root, with `CAP_SYS_NICE`, or by the systemd unit's `LimitNICE`.

## On separate machines

The servers were virtual machines with 4 GiB for each AMD EPYC core. Their speeds differ up to twofold, and from day to day. Their
network runs through tunnels on their own cores, and the host stops a machine that uses more than its share (*steal*).

    LOAD='--schedule 1.5M:1m,4.5M:390s --listeners 41M'

[Fleet runs](../bench/README.md#runs-on-many-machines) has the commands and explains the columns. A tenth of the events are late, a third are on one key, and
all are counted. **200 producer processes** ran on 11 or 16 four-core machines. The aims are 1 s for the lag and for the p99 of
acknowledgements, and a lag of 5 s when a server is lost half a second before the minute's end. Each column is one run (fb1e22d).

| | 24 servers of four cores | 48 of one core | 33 of one core |
|---|---|---|---|
| Lag at 1.5 million a second | 0.11 s | 0.61 s | **1.2 s** |
| Lag in four minutes at 4.5 million | 0.11 to 0.16 s | 0.57 to 0.90 s | **1.3 to 2.8 s** |
| Lag with a server paused for 10 s, in the fifth | 1.8 s | 2.1 s | |
| Lag with another killed, in the sixth | 0.36 s | 1.8 s | |
| Ack p50 in the spike | 0.40 s | 0.69 s | 0.86 to 3.9 s |
| Ack p99 in each of its first five minutes | 0.46 to 0.47 s | **2.2, 1.3, 1.4, 1.3, 1.2 s** | **1.5 to 22 s** |
| The longest acknowledgement after either fault | 2.1 s | 4.4 s | |
| Backlog at those five minutes' ends, millions | 1.8 to 3.3 | 3.2 to 5.3 | 5.3 to 11, then **111** |
| A look-up's p99 (aim: 25 ms) | 18 to 19 ms | **34 to 48 ms** | **116 to 204 ms** |
| CPU from outside, median and busiest machine | 30 and 44% | 70 and 96% | 98 and 100% |
| Memory from outside, with the page cache | 28% | 71 to 73% | 99 to 100% |
| Anonymous memory at the end, worst server | 5.9 GB | 3.5 GB | 4.0 GB |
| Counts | Right | Right | Right in the five releases that were read |

The figures from outside are from the spike's fifth minute, and their median includes the producers' machines.

**24 four-core servers meet every aim. 48 one-core servers meet those for lag and faults, and miss the one for acknowledgements.**
A batch waits for the slowest of its shards, and about six of the 48 machines were slow enough to saturate during a snapshot or at a
minute's end. Producers also wait up to 0.5 s to fill a request, since 200 of them cost each server about 380 requests a second.

**33 are too few.** They were saturated, and ran out of memory in the spike's fifth minute. That build was then killed by the system,
and a node now [refuses events](../docs/reference/nodes.md#sizing) first. No size between 33 and 48 was tried.

**The 48 have little to spare.** Two other runs of them did worse:

| 48 one-core servers | Servers' median CPU | Lag | Ack p99 | With a pause; a kill |
|---|---|---|---|---|
| The same machines ten minutes later, for three minutes, with tracing | 63 to 66% | 0.77 to 0.99 s | 1.5 to 3.4 s | Not tried |
| Slower machines, with each producer on a machine of its own (d4194cd) | 95 to 99% | **2.0 to 2.8 s** | 2.6 to 7.0 s | **18 s; 7.5 s** |

The second had a lag of 1.8 s at 1.5 million a second too, and fell 68 million events behind after the pause. On a saturated node,
followers [put off applying](real-machines.md#verdicts-before-followers), and one that takes over must catch up first.
[The journal](real-machines.md) has every run.

## The day's result

One run (7695966) on 63 [one-core, 4 GiB servers](#on-separate-machines) and 16 producers, at default settings.
One server was destroyed at noon. Every check passed.

| | Aim | Measured |
|---|---|---|
| Listeners | 40 million | 41.7 million |
| Counted events | 2 billion | 2.07 billion |
| Keys | 300 million | 348 million |
| All 1,440 releases; the archive read again; the next midnight | 30 minutes | 20.5; 22.2; 22.9 minutes |
| Values that read the same again | All | All 233,024 readings. 21,510 values were checked against the acknowledgements. |
| Lag, at 75 releases a minute | | Median 0.57 s. The worst was 4.9 s, in the first hour, and 3.1 s in the hour of the loss. |
| The worst server at the day's end | | 3.2 GB of anonymous memory, 3.2 GB of disk and 93% CPU (median 56%) |

The fleet's results are in [performance](#on-separate-machines) and [large clusters](#large-clusters).

## Restarting with a day's state

The aim is to serve again within 30 s. **A node with peers meets it. A lone node on one core misses it if its log is long.**

Each node had the state of `bench/run day --scale 0.047` late in the day: 1.4 GB of listeners and 16 million keys. It was killed, and
started on one core with a 1 GiB heap and no load (fb1e22d). The machine was a virtual 32-core AMD EPYC with other work on its other cores,
and its speed varied by a third. *Cold* means that the node's files were not in the page cache, as is usual: logs and snapshots are written
past it. There was room to cache them once read, which a 4 GiB machine lacks.

One of three nodes, with 1.5 to 1.6 GB of log, in three cold runs:

| Until it | Seconds |
|---|---|
| Serves a chart, with its peers' help | 3.9, 4.9, 3.6 |
| Passes `/readyz` | 22.5, 20.6, 17.0 |
| Is `up` in the status | 23.4, 23.1, 17.6 |

Its ledger copies replay most of their logs after that, as followers. A lone node must replay first, at 7 to 10 s for each GB. It was
started from copies of its folder:

| Log to replay | Left by | Serves after, warm, s | Cold, s |
|---|---|---|---|
| 0.5 GB | About the most that a real day's pace leaves on an 8 GiB disk | 26, 28 | 25 |
| 1.2 GB | A fast test clock or a spike | 26, **32, 34, 36, 36** | 29, **34, 38** |
| 1.45 GB | The same, near the highest of four days | **36, 36** | **35** |
| 1.6 GB | Snapshots held back for the test | **35, 39, 39** | **36, 39** |
| 2.0 GB | The same, up to [the log's limit](../docs/internals/replication.md) | **34, 43, 43** | **33, 40** |

## Large clusters

Every node then talked to every other, and to every producer.

The servers were [one-core, 4 GiB machines](#on-separate-machines) at default settings, under a [fleet load](../bench/README.md#runs-on-many-machines)
that rose each minute. There was one producer for every three or four servers. A rate is *held* if the p99 of acknowledgements is at
most 1 s. Each row is one run.

| Servers | Commit | Held, millions a second | Lag then | The most taken | For each server | Counts |
|---|---|---|---|---|---|---|
| 12 | fb1e22d | 1.5 | 0.6 s | 1.79 | 149,000 | Right, until the nodes ran out of memory |
| 12 | c4296f6 | 1.8 | 0.7 s | 1.80; then memory was full | 150,000 | Unchecked in the last minute, in which producers gave up |
| 48 | d4194cd, on a slower day | 3.6 | 0.9 s | 5.83 | 122,000 | Right |
| 192 | c4296f6 | **None** of 8 and more | | 18.2 | **95,000** | Right, over 4.8 billion events |

**The aim that a server of 192 takes 80% of what one of 12 does is missed, at 63%.** Every batch and release waits for the slowest
of 64 triples, and some machines were saturated while the median one was 68% busy. Messages also grow with the cluster: under
the producers' light warm-up, a server of 192 was 37% busy and one of 12 was 26%.

| 192 servers: offered, millions a second | Verdicts | Ack p50, p99 | Lag | Median CPU |
|---|---|---|---|---|
| 8 | 7.8 | 0.85, 4.2 s | 2.2 s | 68% |
| 14.4 | 14.1 | 1.2, 2.6 s | 3.1 s | 76% |
| 19.2 | 18.0 | 5.1, 22 s | 4.3 s | 89% |
| 23 | 18.2 | 9.6, 26 s | 3.1 s | 90% |
| 10.8, and the backlog. At the minute's end one server was killed, and one in the same zone frozen for good. | 17.0 | 14, 36 s | 2.9 s | 82% |
| 10.8, for half a minute | 11.1 | 0.78, 2.6 s | 1.6 s | |

So losing 1% of the servers cost the release nothing that showed, but lag was above the 2 s that is the aim for large clusters.

**One run of 800 servers and 196 producers [failed](real-machines.md#997-machines), and measured no rate.** The servers
started, but one triple was swamped with requests before it had a leader, and releases were withheld for minutes. The aim of 45 million events a second is not shown.

### Whole clusters on one machine

`bench/run scale` starts each cluster with TLS and default settings on the real clock, and offers 2,000 events a second for
each node from one producer. It fails if a sampled count is wrong. Each node has the threads of a one-core machine, a 256 MiB
heap and no optimizing compiler, so CPU figures are well above a real node's.

| One run (b890a1c) | JSON key | 12 nodes | 48 nodes |
|---|---|---|---|
| Until three nodes served the release, at worst | `max_lag_s` | 0.15 s | 0.23 s |
| Memory for a key in one copy | `ram_bytes_per_key` | 36.6 bytes | 32.8 bytes |
| Polls for rows, for each node and minute | `calls_per_node_minute` | 563 | 1,251 |
| Raft appends and heartbeats | | 1,789 | 1,932 |
| Clocks and room | | 253 | 234 |
| Reports and views | | 110 | 118 |
| All calls to other nodes | | 2,754 | 3,680 |
| Connections held to the median node | `connections_per_node` | 28 | 99 |
| Threads | `threads_per_node` | 100 | 96 |
| Idle CPU just after the start | `idle_cores_per_node` | 0.17 cores | 0.16 cores |
| The controller's deciding, each minute | `controller_cpu_s_per_minute` | 2.0 s | 4.2 s |
| Until all nodes were up | `start_s` | 6 s | 15 s |

The 48 nodes used 9 cores. Starved of them they do badly: on an overloaded machine the lag was up to 6.9 s, and on 6 cores
they kept holding elections and acknowledged nothing for 90 s.

### One node among 800

| `bench/run shuffle`, 170,000 rows a second | |
|---|---|
| From the minute's end until the node's three copies had closed | 0.27 and 0.20 s |
| CPU for polling, serving and counting | 0.24 cores |
| Polls a minute | 15,825 |

| `bench/run controller` | |
|---|---|
| Writing the folders, as `init` does | 31 s |
| From the start until every node had a view | 42 s |
| `status` | 0.24 s |
| From the minute's end until every node knew of its release, with shards that close at once | 0.44, 0.54 and 0.23 s |
| The same, with the leader killed at the minute's end | 2.4 s |
| The leader's whole process | 6.1 CPU-seconds a minute |

The controller's nodes were not held to one core each. Neither benchmark has a real network's delays, or Raft's work for the ledgers.

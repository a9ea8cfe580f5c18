# First runs on one-core machines

## The problem

The design size is 4.5 million events a second on at most 48 servers of one core and 4 GiB, which is 94,000 a second each.
A 32-core machine hides what such a node suffers from, so six of them were tried early, with two producers offering
400,000 a second (67,000 a server) after 40 s at 100,000. Each row is one run. The machines' speeds differed about twofold.

| Nodes' settings | Result |
|---|---|
| JVM defaults (79efc26) | Two of six nodes were saturated, and the producers had not drained 70 s after the load ended. |
| 131f842, huge pages and a fixed young generation on half the nodes | Five nodes were 15 to 30% idle. The slowest was saturated from the start, and acknowledgements took 25 s. The tuned nodes held 400 MB less. |
| The same on all, with Java threads at a lower priority than the compiler | The rate was held, with a median acknowledgement of 0.3 to 2.9 s, at 70 to 100% CPU. |

## What the profile showed

| Share of a node's CPU | |
|---|---|
| 27% | Applying ledger entries |
| 14% | The optimizing compiler, still, after two minutes |
| 14% | Counters |
| 13% | The kernel preparing fresh pages, for files and off-heap tables (within the other rows) |
| 10% | Ratis's log writer |
| 5% | Ledger snapshots |

## Wrong guesses

The expected bottleneck was Raft's cost per byte. It was the compiler: on a saturated core it gets one thread's share, so the
node stays in slow code, which keeps the core saturated. And a cluster is as fast as its slowest leader, not its mean, which
led to leaders handing over when they fall behind ([ledger.md](ledger.md)).

At about 12 µs an event, 48 such servers would have been just past saturation at the design size. That led to the changes in
[hot-path.md](hot-path.md). [real-machines.md](real-machines.md) has the later runs.

## Three pinned nodes

Three nodes on a core each, at 280,000 events a second, each take what one server of 48 does.
They shared a disk, talked over loopback and had 2 peers, not 47, so they flattered [the real machines](real-machines.md). These are
single runs of four minutes on a shared machine.

| By minute | Before (43da09f) | After (85758d5) |
|---|---|---|
| The busiest node's CPU | 63, 55, 48, 52% | 60, 54, 49, 52% |
| Lag, s | 1.24, 0.48, 0.53, 0.37 | 0.30, 0.22, 0.34, 0.20 |
| Acknowledgement p99, s | 1.11, 0.25, 0.21, 0.21 | 1.65, 0.23, 0.21, 0.20 |
| Look-up p99, ms | 117, 52, 36, 34 | 60, 28, 24, 22 |
| One node's longest collection, ms | 64, 13, 14, 14 | 13, 7, 7, 9 |

The second run also gave the observer priority over the producer, whose core it shares, so some of the look-ups' gain may
be the measurement's. The third minute of the first had a profiler on one node, and a second probe for 8 s.

CPU was no longer the problem, and the lag was nearly all [the minute's run](counter-storage.md#the-minutes-end). The worst gap
was the look-up. On a core that is half busy, each of its hand-overs between threads waited for up to a scheduler's slice of ingest.
I changed the HTTP, network and read threads of the running nodes, and probed for 9 s each time, with about 500 look-ups:

| Those threads | p90 | p99, ms |
|---|---|---|
| As they were, first and last | 16.3, 24.0 | 26.2, 39.7 |
| A slice of 0.1 ms in place of 2.8 | 17.4 | 29.3 |
| **Nice -5 (kept)** | 14.0 | 19.0 |
| Both | 14.0 | 19.3 |

I had expected the short slice to do it, and it needs no privilege. It did nothing. An HTTP thread now waits at high priority,
and drops it for any request but a single look-up, `latest` or a top. Without root or `LimitNICE` there is no gain.

Collections of 40 to 60 ms came when the old generation grew, so the first 512 MiB of the heap are touched at start. Local clusters
opt out. My first way to do so, `-Xms64m`, silently cut their young generation to 63 MiB. It showed as 9 GB more resident memory
in `bench/run main`, which was not measured again after the fix.

### A flood of look-ups

Priority lets readers starve ingest, so I asked one node over 120 connections for 20 s, as fast as it would answer. Whether this
also starved ingest before the priorities was not measured.

| Reads a second that the node allows | Answered | That minute's acknowledgement p99 |
|---|---|---|
| Any number (at 420,000 events a second) | 1,900 | 11.8 s |
| 500 | 500 | 5.2 s |
| **250 (kept)** | 250 | 0.70 s, and 0.25 s the second time |

The price is that other readers of the flooded node wait their turn too, for up to 0.5 s. A limit on look-ups in hand would have been simpler, but a few that wait for a lost shard would then block the rest.

### What is next

Memory: seven minutes of the spike fill a 4 GiB node, at half of its CPU. After that comes the compiler, which outranks everything
for a cold node's first two minutes.

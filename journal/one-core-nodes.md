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

At about 12 µs an event, 48 such servers would be just past saturation at the design size. Neither that run nor a repeat
of this one has been made since the changes in [hot-path.md](hot-path.md).

# Starting cold

## The problem

On one core the compilers outrank most of the node, and took about 4 of the 6.4 CPU-seconds that an empty node needed to rejoin a
cluster of six. Much of that went to code that never runs again, such as parsing locales and making lambdas.

The figures are from a shared machine whose speed changed by half within minutes. So the variants in a table ran at the same time, each
on its own core.

## Options

Five new nodes took 200,000 events a second for a minute, from about 45 s after their start. Times are seconds of user CPU, one run each.

| First run | Optimizing compiler | Quick compiler | All | Listens after, s |
|---|---|---|---|---|
| A list of packages that the optimizing compiler leaves alone | 11.2 | 4.0 | 41.1 | 6.0 |
| A longer list, and `InlineSmallCode=1000` | 8.0 | 3.9 | 37.9 | 6.0 |
| The same at 500, with `FreqInlineSize=120` | 6.0 | 4.0 | 36.4 | 4.3 |
| At 1,000, with the optimizing compiler's thresholds raised | 7.9 | 3.8 | 40.9 | 5.7 |
| At 1,000, with the quick compiler's thresholds raised | 7.2 | 3.2 | 36.1 | 6.1 |

Less inlining cannot be set by package, and slowed `bench/run ledger` by about 7% at 1,000 and 18% at 500. So the list was turned round.

| Last run, two nodes each | Optimizing compiler | Quick compiler | All | Listens after, s |
|---|---|---|---|---|
| The list of packages left alone | 11.2, 8.8 | 4.3, 3.6 | 39.4, 33.4 | 5.3, 5.7 |
| **Only small methods outside a list of hot packages, and the quick compiler's thresholds raised** | 5.4, 6.8 | 3.5, 3.9 | 33.8, 35.7 | 3.9, 4.2 |

On an idle 32-core machine, in one run each, this gave 328,100 events per CPU-second against 298,900. A release of a million rows took
3 to 11% longer.

**A cold node's first minute under load did not improve.** Three pinned nodes at 280,000 events a second had an acknowledgement p99
of 1.08 and 0.66 s, against 0.93 and 0.39 s before, and a look-up p99 of 65 and 50 ms against 58 and 45. These four ran in turn. The saving
comes before the load; the hot code must still be compiled when the load arrives.

The wrong guess was that a limit of 3,000 nodes lets small methods through. It refuses every method, down to
`ArrayList.get`, which suits a short list and not the whole JDK. Hence 5,500, and the JDK's memory and cipher classes among the hot ones.

## A restart with a day's state

Restoring counters took from 8 to 17 CPU-seconds, probably by how long its four threads ran ahead of the compiler. Now only as many restore at
once as there are processors. With that and the new options, the node of [a whole day](whole-day.md) served after 35 and 36 s against 41
and 42, and on a busier machine after 55 to 63 s against 59 to 68. Of the 35 s, replaying the log took 10, counters 8, the compilers 7 and
loading listeners 6. The kernel's part in those was 7 s.

## The same on a quieter machine

The guess was that the miss came from the overloaded machine. It did only in part. At a load average of 3 to 14, a lone node (fb1e22d)
with 1.6 GB of log still took 35 to 39 s. [The manual](runs-of-1.0.0.md#restarting-with-a-days-state) has the runs. One folder took
26 s and, 40 minutes later, 34 to 36 s, with no steal on its core. So only runs made in turn can be compared.

| The 26 s, with 1.2 GB of log | CPU-seconds |
|---|---|
| Replaying, mostly cache misses in the listener table | 7.4 to 8.2 |
| The compilers | 4.0 to 4.4 |
| Restoring and auditing counters | 3.7 to 3.9 |
| Checking and loading snapshots, and checking the log | 2.5 to 3.8 |
| The main thread | 1.1 to 2.0 |

A fifth of the whole is the kernel clearing fresh pages. A snapshot is read twice and the log three times, which looked like the waste to
remove. But the spare reads take about a second from the page cache, and cold runs were no slower than the noise. On a machine that cannot
cache them they will cost more, which was not measured.

That leaves the log's length. A node's logs grow in step, so they may near their limits together. **Halving each limit while their sum is
over 1 GiB for each core** cuts off those peaks. Three pairs of days ran side by side, on one node with two ledger shards.

| | As it is | Halved |
|---|---|---|
| The most log on disk, GB | 1.32, 1.37, 1.51 | 1.20, 1.22, 1.19 |
| Snapshots written, GB | 3.5, 3.5, 3.2 | 4.0, 3.9, 4.1 |
| The node's CPU-seconds for the day | 144, 175, 160 | 143, 178, 161 |
| Restarting from one folder with 1.2 GB of log, in turn, s | 36, 38, 34 | 39, 40, 35 |

It was not kept. By the cost of replaying it saves 1 to 3 s, only at a peak, and a log at the new bound still misses the aim. A replay that
crosses the bound also starts a snapshot. Meeting the aim in the slow spells takes a bound near 0.5 GB, which would about double the
snapshots just when a spike leaves [no CPU to spare](runs-of-1.0.0.md#on-separate-machines). Only a node without peers would serve sooner for it.

## The lists were deleted

The lists of hot packages had grown to 49 compiler commands, and would have kept any new hot class unoptimized without a word. Three clusters of
three nodes ran side by side on a heavily loaded machine, once, with `bench/run main --quick --rate 80k --minutes 10`:

| Compiler commands | Servers' cores, first minute | Over ten minutes | Events per CPU-second |
|---|---|---|---|
| The lists | 1.83 | 1.79 | 42,400 |
| Only a limit for five libraries | 2.27 | 1.60 | 47,100 |
| **None** | 2.48 | 1.50 | 50,100 |

They saved about 13 CPU-seconds a node in the first minute, and cost more than that ever after. So a benchmark of one minute now shows
more of the compiler, and a restart on one core does too.

## The AOT cache

JDK 25 can save loaded classes and method profiles from a training run. Each cache here was trained on the very work that it was then
timed on, except in the second row. Times are seconds of user CPU.

| | Without | With |
|---|---|---|
| Until a node with a day's state listens; until it serves | 3.6; 30.3 | 2.5; 27.1 |
| Until an empty node listens, with the cache of a loaded one (in turn) | 3.9 | 3.8, or 2.5 without the profiles |
| A new node, to the end of a minute at 200,000 events a second | 42.1 | 38.2 |
| The optimizing compiler's part of that | 9.3 | 10.0 |

It was not adopted then, but [is now](recovery.md#a-faster-start). It gains about as much as the options above, and was not tried together with them. It is a file of 70 MB that fits one
build of the JDK and one class path, so a release archive cannot bring it. Each machine would have to run a loaded cluster first, and again
after every upgrade.

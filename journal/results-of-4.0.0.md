# Figures of 4.0.0

Each has its command and hardware, and all data is synthetic. [The manual](../docs/results.md) has those that were measured again for 6.0.0.

## Accuracy

The *useful share* is the share of all events that are on listed keys whose value is within 10% of the raw truth. The *right share*, in brackets, is the share of listed rows that are so close.
[Accuracy](../docs/internals/accuracy.md) defines both in full, and the baselines. The days are generated and go through the product's caps, noise and estimates without a cluster, at epsilon 2 and delta 1e-9.
They are from `bench/run accuracy`, which takes about two CPU-hours and up to 14 GB on an AMD EPYC. Settings were chosen on seed 1, and figures are for seed 2 unless they say otherwise.

Ordinary days of 10 million listeners are simulated whole. For heavy days of 40 million, one region of each range of sizes is simulated, with up to a billion events, and its counts are multiplied for the others.
That multiplies their chance too, so **the figures of heavy days err low**: with half as many events, one day's useful share fell by 3 points and its right share by 8.

### First days

These have the default settings, no hint and no known keys, and version 4 of the estimator. `bench/run accuracy --parts tidewell` runs one shape.

| Day, listeners | Points | Refused | `estimate`: useful share (right share) | `count` | `estimate` over a tuned DP-SQLP |
|---|---|---|---|---|---|
| `fans`, 10 million, seed 3 | 240 | 16% | 20.0% (78%) | 11.8% | About 2.1 |
| `playlists`, 10 million | 240 | 13% | 20.0% (86%) | 14.2% | 2.1 |
| `albums`, 10 million | 240 | 25% | 14.3% (79%) | 5.7% | 2.4 |
| `tidewell`, 40 million | 240; 1,920 from 00:02; 24,000 from 00:08 | 24% | 34.2% (74%) | 13.5% | |

DP-SQLP's 9.5% on `fans` is that of seed 1, here and below. **The aim for `tidewell`, 38% with 70% right, is missed,** by a method that [errs low](#accuracy).
With `caps.expected_events = 2500` a first day has 16,000 points, which under spaced charges count 71% of the events of `tidewell-fans`, in a sample of 4,400 listeners.

### Known keys and prices

These are later days at the default settings, one run each on seed 2. The ordinary ones are second days of 10 million listeners, from `bench/run listing --shape S --days 2`, which takes 25 to 50 CPU-minutes.
The [thresholds](../docs/internals/accuracy.md#known-keys) and the [prices' limits](../docs/reference/configuration.md#prices-by-key) were chosen on seed 1 of `albums` and of one `tidewell` region. The right share is in brackets.

| Day | Useful share | Without prices | × tuned DP-SQLP | `count` | Points, per key | Totals and hours inside their intervals | Median minutes until an unannounced hit is listed: with prices, without |
|---|---|---|---|---|---|---|---|
| `playlists` | **24.8% (79%)** | 22.5% (77%) | 2.6 | 16.6% | 310, 6 | 98.6%, 96.4% | 117, 116 |
| `albums` | **17.1% (82%)** | 14.9% (80%) | 2.9 | 10.5% | 476, 8 | 98.4%, 96.5% | 119, 119 |
| `fans`, seed 3 | **22.8% (76%)** | 20.9% (74%) | About 2.4 | 13.3% | 309, 6 | 97.0%, 96.6% | 119, 108 |
| `tidewell`, 40 million, third day | **38.9% (75%)** | 37.7% (73%), also without known keys | | 16.2% | 21,866, 78 | | |

Of each day's twelve hits, the one that prices delay most is listed 32 minutes later, which is up to 30%.

`tidewell` is from `bench/run accuracy --parts tidewell`, and **misses its aim of 44%,** by a method that [errs low](#accuracy). It was measured before heavy days had prices for unlisted keys, which
[gain 0.6 of a point](heavy-days.md) in one region and cost 3 points of its right share.

### The benchmarks beside a replay

The same events went through the simulation and through `hushcount replay`, whose node plans each day by itself. Each is one run on seed 7, at an epsilon that stands for a larger audience.

| `bench/run replayed`: `fans`, 300,000 listeners, epsilon 20 | Simulated | Replayed |
|---|---|---|
| First day: useful share (right share); keys listed | 8.4% (65%); 5,444 | 8.7% (67%); 5,437 |
| Second day, with prices | 10.5% (62%); 7,479 | 10.9% (63%); 7,457 |
| Its points | 311 | 311 |

| `bench/run replayed-rollups`: `tidewell-fans`, 4,000 listeners, epsilon 200 | 1,156 artists | 126 labels |
|---|---|---|
| Replayed less simulated count, in standard deviations of the noise: mean; RMS | 0.03; 1.02 | −0.12; 0.98 |
| Estimates that equal the benchmark's for the same count | All | All |
| Mean error against the raw count: `count`; `estimate` | −20%; +2.5% | −5.6%; −1.8% |
| Inside their intervals | 99.0% | 92.9% |

Bots loop most of the labels that miss. On four simulated days, 92.7% were inside, and 98.2% without bots.

### Exact charges

These are single simulated days of seed 2, under fixed caps and without known keys. `tidewell-fans` had at most 20 million events a region, so its figures err low.

| Day | Points, per key | `repeats` | Refused | `estimate`: useful share (right share) | `count` |
|---|---|---|---|---|---|
| `playlists`, 3 million listeners | 240, 6 | spaced | 13.8% | 10.4% (84%) | 6.5% |
| | | exact | 13.2% | 10.4% (84%) | 6.7% |
| `fans`, 3 million | 240, 6 | spaced | 16.9% | 10.7% (75%) | 5.5% |
| | | exact | 16.3% | 10.8% (75%) | 5.7% |
| | 240, 12 | exact | 17.0% | 11.1% (78%) | 5.8% |
| `tidewell-fans` | 12,000, 31 | spaced | 38.1% | 27.9% (38%) | 14.3% |
| | | exact | 30.6% | 28.7% (39%) | 19.6% |
| | 12,000, 100 | exact | 42.8% | 31.6% (42%) | 8.9% |

## The simulation

At 0b81ff20. A run is the same on any machine. [simulation.md](../simulation/README.md) has the method.

| Command | Result |
|---|---|
| `bench/run simulate --seeds 200` | No violation in 4.5 simulated hours, with 616,000 counted events, 1,591 releases and 92,000 values checked. |
| `bench/simulation-coverage 70` | 62% of the 35,839 lines that it counts. Without the packages under `raft` and `http`, it is 69% of 31,015. It hardly reaches catalogues, object storage or older formats. |
| `bench/planted/run --simulate` | All 15 bugs within its reach are caught, the last after 30 seeds. The other 5 need the fault checker. |

## Large clusters

[`bench/run fleet`](../bench/README.md#runs-on-many-machines) on 258 servers, with 200 producers, light listeners (about 66 events each), a third of the events on one key, and a tenth late. The caps were 672 points and 25 a key, so nothing
was refused. The servers were virtual machines of one core and 4 GiB in three zones, with TLS, real noise and cells. Their speeds differ up to twofold, and their network uses their own core.

This is one run of a50c28e7, with two minutes at each rate. **The highest rate held within 1 s was 4.5 million a second, where 3.0.0 held 12 and the aim is 25.** The aim for a chart at 4.5 million is 0.4 s.
No larger cluster has run this release. On 3.0.0, [798 such servers took 45 million a second](earlier-results.md#large-clusters).

| Offered, millions a second | Acknowledged | Ack p50; p99, s | Lag until named; until a chart, s | Look-up p99, ms |
|---|---|---|---|---|
| 1.5 | 1.5 | 0.5; 0.85 to 1.52 | 0.5 to 0.6; 0.6 to 0.8 | 48 to 211 |
| 4.5 | 4.5 | 0.5; 0.72 to 0.84 | 0.4 to 0.5; 0.6 | 44 to 51 |
| 12 | 11.8, 12.1 | 0.6; **1.05 to 1.66** | 0.5 to 0.6; 0.7 | 57 |
| 20 | 19.3, **9.7** | 1.4 to 23; **3.8 to 42** | 2.5 to 6.7; 3.1 to 8.3 | 79 to 134 |
| 25 | **5.9, 1.8** | 51 to 82; **85 to 121** | 6.7 to 8.7; 8.5 to 9.9 | 201 to 233 |

A batch counts as acknowledged only once all its shards have answered. At the end, batches with 1.9 billion events were still waiting, although the sampled keys show that most of those events had been counted. The 20,010 values checked were within what that allows, and read the same again.

A fresh cluster on the same machines then took 2.9 billion events through these, once. Every event had a verdict, and the 20,016 values checked were right. The nodes had not been trained.

| | Longest wait, s | Worst lag, s | Took | Aim |
|---|---|---|---|---|
| A zone is cut off for five minutes, at 4.5 million a second | 3.7 | 1.9, outside that zone | Nothing was rebuilt. | 10 s |
| It comes back | **11.7** | 7.3 | 45 s until all were up | 10 s |
| A rolling upgrade to a new level, zone by zone, at 1.5 million | **18** | 2.5 | 190 s | 10 minutes, and waits of 2 s |
| Afterwards, shards split and move | 11.5 | 1.0 | | |

### Simulated incidents

These are [simulated](../simulation/README.md#large-clusters). Each row is one run of `bench/run simulate --nodes N --cell-size K` with 200 producers, and two ledger
shards a node, where the default is one. The figures are the busiest server's in the second minute.

| Nodes | Events a second for each | Peers | Messages a second | Ack p99 | Ack p99 in the first 50 s | Lag |
|---|---|---|---|---|---|---|
| 48, direct | 5 | 247 | 600 | 0.14 s | 3.7 s | 0.03 s |
| 1,000 in 30 cells | 5 | **94** | **427** | 0.33 s | 5.7 s | 0.14 s |
| 144, direct | 10 | 343 | 675 | 0.14 s | 16 s | 0.10 s |
| 144 in 12 cells | 10 | 65 | 477 | 0.17 s | 1.5 s | 0.04 s |
| 24, direct | 600 | 223 | 1,292 | 0.23 s | 7.1 s | 0.03 s |
| 24 in 4 cells | 600 | 57 | 1,179 | 0.34 s | 1.6 s | 0.04 s |
| 48, direct | 600 | 247 | 1,396 | 0.25 s | 12 s | 0.04 s |
| 48 in 8 cells | 600 | 67 | 1,217 | 0.36 s | 2.5 s | 0.03 s |

At 5 events a second a door is far from full. By its rounds, a full one has at most 670 messages a second with its cell, and two for each envelope.

| Incident, at 144 nodes and 10 events a second for each | Lag | Ack p99 | Peers | Messages a second | Messages in the third minute |
|---|---|---|---|---|---|
| None | 0.04 s | 0.17 s | 65 | 477 | |
| `COLD_START` | 5.3 s | 16 s | 105 | 476 | 438 |
| `LEADERLESS_CELL` | 55 s | 60 s | 143 | 483 | 471 |
| `ONE_PERCENT` | 1.1 s | 0.7 s | 68 | 579 | 472 |
| `ZONE_CUT` | 0.6 s | 2.5 s | 146 | 495 | 476 |
| `CONTROLLER_LOST` | 2.0 s | 0.2 s | 88 | 464 | 450 |
| `LEADERLESS_CELL` at 1,000 nodes and 5 events | 55 s | 61 s | **993** | 526 | 456 |

The first four columns are the worst of the incident's minutes. In the third minute lag and acknowledgements were as before, after each of them. **As a
cut cell heals, one server briefly talks to nearly all others.** The other four incidents have not run at 1,000 nodes.

**The aim of five minutes of 1,000 nodes in a quarter of an hour is missed:** the run above, of 339 simulated seconds, took 49 minutes and 14 GB, on a machine at a load of 60 to 140.

With real sockets, `bench/run controller --nodes 270` told every node of a release 0.21 to 0.65 s after the minute's end, and 2.9 s after it with the leader killed then.

## The shuffle

**These are simulated.** `bench/run shuffle --nodes N --cell-size K --rate R` runs [the feed](../docs/internals/shuffle.md) alone, on one-core machines with
[small real ones' costs](../simulation/README.md#large-clusters), two ledgers a node and rows of 29 bytes. It charges for messages, bytes and wake-ups, and not for counting. The figures are the mean node's in
one minute, and every node's count is checked.

| Nodes, and a cell's size | Events a second for each | Peers: direct | Two hops | Messages a second: direct | Two hops | CPU, ms a second: direct | Two hops |
|---|---|---|---|---|---|---|---|
| 48, 6 | 2 | 47 | 12 | 23 | 6 | 0.7 | 0.3 |
| 24, 6 | 20,000 | 23 | 8 | 50 | 18 | 21.1 | 22.6 |
| 48, 6 | 20,000 | 47 | 12 | 104 | 27 | 23.8 | 24.2 |
| 96, 9 | 10,000 | 95 | 21 | 199 | 40 | 17.4 | 13.9 |
| 192, 15 | 5,000 | 191 | 26 | 312 | 55 | 17.1 | 8.7 |

Either way, the last node had a minute's rows within 0.02 s of the last seal.

## Release lag

[Beside Flink](../docs/results.md#beside-flink) has the lag at 1.5 million events a second.
[The journal](counter-journal.md) has the steps of a release.

`bench/run counter --shards 3 --keys 4500000 --rows 150000 --listed 10000 --hours 3,23` runs one node's counters through a day. This is one run on a busy machine, and the aim is a ratio of at most 1.5.

| Processor time, ms | At 03:00, with 622,000 keys | At 23:00, with 4.5 million | Ratio |
|---|---|---|---|
| From the seal until the minute is durable | 6.1 | 7.3 | 1.2 |
| A look-up of one key | 0.107 | 0.130 | 1.2 |

## A counter's row

| | Measured | Aim | Method |
|---|---|---|---|
| A row in one copy, with warming up, fresh pages and saving | **164 to 186 ns** | 90 ns | The counting and saving threads' CPU time in three runs of `bench/run main --minutes 1 --quick`, on a quiet 32-core AMD EPYC virtual machine |
| The same with the compiler and the collector, in a short run | **280 to 334 ns** | | `bench/run counter`, five runs on four cores of a busy one |
| Memory for a key in one copy | 26.4 bytes | 48 bytes | The same runs |

[The journal](counter-rows.md#a-second-round) accounts for the time.

## A listener's state

`JDK_JAVA_OPTIONS=@bin/node.options bench/run judging-once` takes one shard's generated day through a leader and its followers, without Raft, on a 32-core AMD EPYC virtual machine.
Bytes are the day's peak for a listener. *Lost* is the share of events that fit the caps and are refused by short fingerprints; the aim is under 0.1%.

| Listeners and caps | Options | Counted | Lost | Memory of an open copy | Disk of each copy |
|---|---|---|---|---|---|
| 300,000 `realistic`; 120 points | `--kind ORDINARY --events 15000000` | 82% | None | 911 | 1,919 |
| The same; three rollups | `--kind ORDINARY --events 15000000 --rollups` | 82% | None | 2,951 | 4,486 |
| 40,000 `tidewell`; 16,000 points, exact charges | `--kind TIDEWELL_EXACT --events 100000000` | 74% | 0.007% | 6,689 | 28,402 |
| 20,000 of them; three rollups | `--kind TIDEWELL_EXACT --rollups` | 73% | Under 0.001% | 14,273 | 38,432 |
| 3,900 under `examples/tidewell.toml`'s rollups; 8,700 points | `--kind TIDEWELL_FANS --rollups-of examples/tidewell.toml --events 10000000` | 63% | About 0.01% | 13,647 | 55,835 |

These are single runs. For these light listeners `plan` allows 879 bytes of memory and 1,816 of disk, which is 4 to 5% too little. With three rollups it allows 3,118 and 5,398, which is enough.

**The aims for processor time are missed.** These are nanoseconds an event at cc3f63ea, on a crowded 32-core Xeon virtual machine, so trust the ratios more than the times. The runs took turns with
those of 03ca655a, whose benchmark also times the ledger that it had kept from 3.0.0. A *warm* follower keeps its listeners in memory; a shard has one if there is room.

| Listeners | Leader | Cold follower | Warm follower | 3.0.0, both judges | Ratio, two cold followers | With one warm | Aim |
|---|---|---|---|---|---|---|---|
| 9,815 `tidewell`, `--events 25000000` | 1,618; 1,456 | 440; 398 | 626; 575 | 3,161; 3,238 | **0.79; 0.70** | 0.85; 0.75 | 0.5 |
| 402,087 `realistic`, `--kind ORDINARY --events 20000000` | 1,496; 1,664; 1,618 | 491; 534; 514 | 753; 822; 803 | 1,485; 1,475; 1,334 | **1.7; 1.9; 2.0** | 1.8; 2.0; 2.2 | 1 |

Heavy listeners have only two pairs of runs. [The journal](listener-tables.md#earlier-times) has earlier times, also with exact charges and rollups.

`taskset -c 31 bench/run opening FOLDER` opens the files that `judging-once --keep FOLDER` has left. On one core, a new process of fc261c4b opened 2.2 GB of heavy listeners in 5.2 s, after 1.5 s for its own start. The aim is about 5 s for 2 GB. **Today's slots open more slowly:** on a busy machine the whole process took 10.2 s of processor time, where that ledger took 7.5.

## Intervals of estimates

`bench/run estimates` runs the product's caps, noise and estimates over generated days of 300 million events, seed 2, in about ten minutes on
four cores of an AMD EPYC. The intervals were fitted on seed 1 of `albums` and `tidewell`. Only a small part of a heavy audience can be
simulated, so `--shapes full-rate,tidewell --epsilon 100` stands for a larger one.

The days have no known keys or prices. The first three figures are the share of listed, unsaturated rows whose 95% interval holds the raw count; the aim is 90 to 99%. A *large* key's
count is 50 times its noise. *Reach* is half an interval over its upper end. *Right* rows are within 10%. *Late over early* compares large keys' hourly
figures, as a share of their raw events, after 20:00 and from 01:00 to 03:00; the aim is 0.9 to 1.1.

| Day, listeners | Caps | Totals | Large totals | Hours | Reach | Right | Saturated: totals, hours | Late over early: estimates, counts |
|---|---|---|---|---|---|---|---|---|
| `albums`, 3,260,869 | First day | 99.0% | 99.7% | 97.4% | ±17% | 80% | 0%, 1% | 0.98, 0.64 |
| `albums`, 3,260,869 | Second day | 98.6% | 99.2% | 97.0% | ±15% | 83% | 0%, 0% | 0.98, 0.78 |
| `playlists`, 6,666,666 | First day | 98.7% | 99.6% | 96.6% | ±15% | 85% | 0%, 0% | 1.00, 0.82 |
| `playlists`, 6,666,666 | Second day | 98.7% | 99.6% | 96.6% | ±15% | 85% | 0%, 0% | 1.00, 0.82 |
| `realistic`, 6,000,000 | First day | 98.6% | 99.5% | 96.0% | ±13% | 88% | 0%, 0% | 0.98, 0.92 |
| `realistic`, 6,000,000 | Second day | 98.8% | 99.7% | 96.1% | ±13% | 89% | 0%, 0% | 0.98, 0.89 |
| `casual`, 12,500,000 | First day | 98.7% | 99.7% | 95.9% | ±13% | 90% | 0%, 0% | 1.01, 0.97 |
| `casual`, 12,500,000 | Second day | 98.9% | 99.8% | 96.1% | ±13% | 89% | 0%, 0% | 1.00, 0.91 |
| `full-rate`, 92,592 | First day | 99.6% | 100.0% | 99.7% | ±26% | 81% | 1%, 26% | –, 0.68 |
| `full-rate`, 92,592 | Second day | 99.6% | 100.0% | 99.5% | ±26% | 77% | 1%, 18% | –, 0.64 |
| `tidewell`, 118,906 | First day | 100.0% | 100.0% | 100.0% | ±32% | 60% | 1%, 93% | –, 0.59 |
| `tidewell`, 118,906 | Second day | 100.0% | 100.0% | 100.0% | ±31% | 67% | 1%, 86% | –, 0.63 |
| `full-rate`, 92,592, epsilon 100 | First day | 96.3% | 97.8% | 99.0% | ±18% | 78% | 0%, 5% | 1.02, 0.61 |
| `full-rate`, 92,592, epsilon 100 | Second day | 95.8% | 97.1% | 98.5% | ±18% | 77% | 0%, 2% | 0.98, 0.66 |
| `tidewell`, 118,906, epsilon 100 | First day | 97.0% | 97.1% | 99.1% | ±21% | 67% | 0%, 1% | 0.93, 0.67 |
| `tidewell`, 118,906, epsilon 100 | Second day | 96.4% | 95.7% | 98.8% | ±21% | 68% | 0%, 2% | 0.94, 0.63 |

A saturated row is null, and is not right. A dash means that no hours were left to compare.

## Delayed periods

How often both hours are [marked](../docs/reference/http-api.md#delayed-periods) when the whole feed is held until 16:05, under 200 secrets. Each audience is one generated `realistic` day, with 2% of its events up to 50 minutes late besides.
It went through the product's caps, sample, noise and rule at the first day's defaults, without a cluster, and only everyone's delays were read. A region needs as many listeners of its own for its own outage to show.

| Listeners | Held from 15:55 | 15:50 | 15:40 | 15:15 |
|---|---|---|---|---|
| 100,000 | 0% | 0% | 0.5% | 41% |
| 300,000 | 0% | 4.5% | 82.5% | 100% |
| 1 million | 59% | 100% | 100% | 100% |
| 3 million | 100% | 100% | 100% | 100% |

None of the other hours was marked, in about 80,000 reads. A listener gave 2.6 sampled events, and an hour is marked from about 8,200 moved ones.

## Many readers

`bench/run reads --seconds 20 --warm-seconds 45 --cases tops,risers,look_ups`: three nodes on one core each take 100,000 events a second, list 37,000 keys and publish every 20 s.
Twenty tokens offer 5,000 reads a second over plain HTTP, of which a few are far more common than the rest. Other work shared the cores of a 32-core, 2.8 GHz Intel Xeon.

Each cell has two runs. In the first the nodes could not set their threads' priorities, and the machine's load was about 110. In the second they could, and it was about 220.

| Reads | Answered a second | Their p99, s | Verdicts' p99, s | The release, s |
|---|---|---|---|---|
| One look-up a second | 1; 1 | 0.03; 0.03 | 0.21; 2.4 | 0.30; 3.3 |
| Tops of up to 100 rows | 3,877; 3,954 | 4.6; 4.2 | 0.54; 1.4 | 1.2; 0.94 |
| Risers of up to 100 rows | 3,630; 2,511 | 5.6; 10 | 0.92; 3.1 | 0.63; 0.90 |
| Look-ups of one key | 3,024; 1,702 | 7.9; 13 | 0.32; **20** | 0.42; 0.97 |

**Both aims are missed: 5,000 reads a second, and no delay for verdicts and releases.** The cores were nearly full, so a read's wait is mostly the queue of those offered before it. No run has had cores of its own.
[An earlier build](earlier-results.md#many-readers) answered 5,000 a second on an AMD EPYC.

## Reads with a catalogue

From one run of `bench/run interfaces`: a release with a million listed keys, in five regions, on three local nodes, with a catalogue of 1,000 tracks. They had nine cores of a 2.8 GHz Intel Xeon, which other work kept at a load of about 200, so an idle one is several times faster.
A node [keeps a ranking](../docs/internals/releases.md#what-a-node-keeps-of-releases), so only its first reader waits for it.

| Read | The first time | Median of the next five |
|---|---|---|
| The top 10, with titles | 13 ms | 3 ms |
| The top 10 of an artist; of a search | 0.87 s; 0.78 s | 3 ms |
| An artist's sum; its hours; a label's sum | 22 ms; 42 ms; 49 ms | 16 ms; 28 ms; 40 ms |
| The top artists of a region; its rising artists | 2.2 s; 2.6 s | 3 ms |
| The top artists of all regions | 3.1 s | 3 ms |
| The whole release as CSV | 6.1 s | 7.4 s |

The run was stopped before it timed 5 million tracks. [An earlier build's figures](earlier-results.md#reads-with-a-catalogue) have those, and [the journal](merged-releases.md#every-route-once) has this run's other routes.

## The recipes' bias

From [Recipes.java](../experiments/known-keys/README.md), on 500,000 generated listeners of seed 2, with [the recipes'](../docs/guides/keys.md#recipes) rollups and the second day's self-set caps
of 10 million. There is no noise in these figures.

| | Albums day | Playlists day |
|---|---|---|
| Listeners that are counted, on tracks with 1,000 events or more | 89.5% | 90.3% |
| Skips for each play over all tracks: raw, and after the caps | 28.0%, 28.5% | 30.8%, 30.7% |

## Checks under faults

A model that wrote none of the code recorded what clients sent and got back while node processes failed, and judged the record against [the promises](promises.md).
The nodes were killed, stopped, paused, cut off, given old or empty disks, or lost power. It used [`bench/run faults`](../bench/faults/README.md#the-checker) and recorders of its own, which are not in this repository.

| Commits | Runs | Faults | Events | Lost events or wrong answers |
|---|---|---|---|---|
| 496ae996 to cc3f63ea | 13 | 107 | 158 million | None |
| 0b81ff20 | 6 | 36 | 19 million | None |

The runs took in heavy listeners, saturation, short memory, splits and moves, rollups, and midnight plus the lateness. None was seen to make a node hold rows unsaved for a slow disk.
All shared one 32-core virtual machine, whose load was several times its cores. **Limits on time were missed there:** nine requests took over 10 s to be answered, five sends overran the Java client's deadline by 4 to 5 s,
and under overlapping faults a batch waited up to 208 s. [The journal](fault-runs.md#before-the-release-of-400) has each run.

At 0b81ff20, folders and backups that real clusters of 1.0.0, 2.0.0 and 3.0.0 had written gave the same answers as before. The Java client of 3.0.0 sent 12 million events through an upgrade to 66cc6306 and six more faults, with exact counts.

## Waits after faults

**The targets for a second fault, a power cut and a graceful restart are missed, with at most a sixth of the state that they are set for.** Today's recovery has been timed only on one machine.

[`bench/run recovery --state 300M --fill 2m --gap 1 --faults SECOND_FAULT,NONE,RESTART,POWER_CUT`](../bench/README.md#waits-after-faults) ran as `host` and `drive`, with TLS and after `hushcount train`.
Each of six nodes was pinned to one core of a busy 2.8 GHz Xeon virtual machine, and told that it had 4 GiB, which the kernel did not enforce. They shared a disk with other work, which when idle writes 0.9 GB/s and
reads 1.2. Its room limited the state. The load was 60% of the rate at which the nodes were filled, by a driver on two cores. The power cut kills every node, but leaves the page cache.

Each column is one run. It gives the longest wait of a probe in seconds, and in brackets the load's longest wait and the release lag.

| | Target, with 2 GB | GB led by a node | 9ea801bb, 665,000 events a second | 0b81ff20, 594,000 |
|---|---|---|---|---|
| A second fault | 15 | 0.19 | **21** (25; 19) | **24** (33; 25) |
| The minute after, with no new fault | 3 | 0.24 | 2.3 (8.8; 0.6) | **3.4** (24; 0.8) |
| A graceful restart | 1 | 0.27 | **2.0** (4.6; 1.6) | **3.9** (4.7; 0.7) |
| From that restart until the cluster is whole | 15 | | **Over 40** | **Over 40** |
| A power cut, a minute after the restart | 15 | 0.32 | **37** (50; 28) | **27** (33; 20) |

In both runs every event got a verdict, and the 20,007 values checked were right. In the first, a build at the lowest priority shared the cores during the last two faults.
The nodes' cores are full throughout these waits, and [the journal](cold-starts.md) accounts for the time.

Two more single runs on that machine were of an earlier build with the same recovery:

- At 581,000 events a second and 0.2 to 0.3 GB, **one kill cost 2.5 s** (4.8; 1.4), against a target of 3. A restart with no fault before it cost 1.0 s (3.0; 0.9), and the cluster was whole after 34 s. The run ended early for lack of disk, so its counts were not checked.
- With 2 GiB and 0.55 GB led by each node, too much for any to take over another's shards, the power was cut during six splits at 250,000 events a second, and one node stayed away for 75 s. Its shards waited for it. The leads fitted the nodes' memory
  a minute after its return, and no node took more than 1.83 GiB. The counts were not checked.

A kill after saturation, a pause and a drain have not been timed again. [On six real machines](successors.md#the-figures-of-the-real-runs), earlier builds waited 18 s after a second fault and 52 s after a power cut with 0.85 GB led by a node.
With 1.3 GB and one slow machine, they did not recover from a power cut. The causes that were found are mended, but **no run of that size has confirmed it.**

## Back from an object store

One run, with three joined nodes, the generator and SeaweedFS on eight shared cores of a busy machine. `generate --shape tidewell --rate 200k --duration 190s` made 133 MB of counts.
Then every node was killed and its folder deleted, and `admin recover` ran as soon as empty ones answered. A whole day's counts, and a store across a network, have not been timed.

| | Took |
|---|---|
| From a minute's end until `status` showed it backed up | 2 to 5 s, for three releases |
| From the loss until the open day was restored. Its top then read as before. | 33 s, of which the nodes' start took 13 and fetching the counts 7 |

## A rolling upgrade

`bench/run upgrade --rate 200` upgrades three nodes, goes back, upgrades again and finalizes, with ten restarts, across 23:00 and midnight on a test clock. In one run, on 8 cores of a machine that was
overloaded by other work, the checker found no violation, and the longest wait for an acknowledgement (`max_ack_wait_s`) was 1.7 s.

## Tidewell's day

### The whole day

[`bench/run day`](../bench/README.md#a-whole-day-on-a-test-clock) at its full scale, once (e7e70792), on 246 virtual machines in three zones: 241 of one core and 4 GiB, and five of twice that. Their speeds vary, and their network uses their own core.
The settings were the defaults with `caps.expected_events = 2500` and `cluster.cell_size = 15`. **These figures cover the day only until 17:55,** which is 74 of its 103 billion events.

- The cluster was kept saturated, at 10 to 18 million events a second, and most hours had a wait of 20 to 50 s in the producers' queues.
- Until 09:44, with 40 million listeners and 207 million keys, the sum of the largest keys in every release agreed with the acknowledgements, and every event had a verdict. Later releases are not checked here.
- Four machines were lost, and their copies were rebuilt with no operator. **The first loss made events and releases wait 470 s** ([H140](bugs/H140.md)), where the aim is 5 s. No zone was cut off, and there was no power cut.

### A tenth of Tidewell's day

[`bench/run day --scale 0.1 --days 2`](../bench/README.md#a-whole-day-on-a-test-clock) under [`examples/tidewell.toml`](../examples/tidewell.toml), with real noise, TLS and a catalogue, once (3532d10c, before the present listener tables and prices).
The 108 servers were virtual machines of two cores, 8 GiB and 24 GB of free disk, in three zones. Their speeds vary, and their network uses their own cores. **Every check passed and no operator was needed, but two of the three waits missed their aims.**

| | Measured | Aim |
|---|---|---|
| Events, listeners, keys | 21.0 billion, 4.05 million, 30 million | |
| The 2,880 releases; with the lateness, the archive and the next midnight | 75; 79 minutes | |
| Counted, on each day | 71.3%, 71.4% | 65% |
| Turned `late`; without a verdict | None; none | None |
| Values that agreed with the acknowledgements; read again unchanged | 22,950; 417,344 | All |
| Longest wait in the hour after a machine was destroyed | **16 s** | 5 s |
| The same for a zone cut off for two minutes | 8.2 s | 10 s |
| The same for a power cut on all | **42 s** | 30 s |
| Lag: median; at the first midnight; in the power cut | 0.8; 6.5; 24 s | |
| A release's lag at 23:00 over 03:00, on each day; a look-up's time | 0.50, 0.76; 0.78, 1.08 | 1.5 |
| Useful share, on each day, with a standard error of 0.8 | 38.9%, 40.0% | |
| Memory for led listeners and all counters, at 21:10; `plan`'s for the day | 131 GB; 120 | Within 20% |
| Disk at its fullest; `plan`'s, less its 400 retained days | 1,150 GB; about 1,370 | Within 20% |

- The cluster was kept saturated, at 4 to 5.5 million events a second, and most hours had a wait of 5 to 13 s in the producers' queues. The faults struck on the first day, at 3 to 3.5 million.
- The 16 s came a minute after the loss, when the load had been raised again and every shard split for its size. The loss itself cost under 10 s. The host lost a second machine at 23:30, and that hour's longest wait was 6.1 s.
- The power cut killed every node and emptied the page cache, but lost no unsynced write.
- The caps refuse more late in the day, which makes an event cheaper and flatters the ratios of 23:00 to 03:00.
- Only the main key's counts were checked. Each rollup's first 100 rows, but for the watch list's, read the same again.

Nine one-core, 4 GiB servers each carried what one of 200 would, at the defaults and a scale of 0.045 (c559cd51, once). They took 1.1 million events a second, saturated, until the run was stopped at 22:55 for lack of time.
The 11,375 values checked were right, and no event was late or without a verdict. On so few tracks 64% counted. Events waited up to **40 s** when a zone was cut off, and **79 s** after a power cut. The fullest disk had under 3 GB of its 24 left, so a lost machine could not have been rebuilt.

[The journal](whole-day.md) has every run, the failed ones too.

## From Kafka

`bench/run connector` times `send --kafka --until-end` over 6 million nested records in one partition, with `--where` and `--fallback`, start-up included. The broker, the registry and one node share its cores.
This is one run on nine cores of a 2.8 GHz Intel Xeon, at a load of 100 to 220, where the connector got only 0.5 to 1.1 cores. **The aim of 500,000 a second is missed,** and no run has had a quiet machine.

| | JSON | Avro | Protobuf |
|---|---|---|---|
| Records a second | 145,000 | 85,000 | 127,000 |
| The connector's processor time for a record, with its compiler | 3.6 µs | 8.0 µs | 8.9 µs |

At a load of about 60, the same code read 316,000 a second as JSON and 225,000 as Avro. [The journal](connectors.md#a-faster-connector) compares it with the connector before it.

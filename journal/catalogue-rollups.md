# Rollups from the catalogue, and the watch list

## The problem

Labels ask about new releases, artists and their whole roster. Under caps that suit heavy listeners, those answers were sums of many tracks' noise: ±129% for an album's first quarter of an hour, and ±58% for an artist's week.
A rollup by artist needed every producer to send the artist, and paid for 1,440 releases where a report reads one. [Results](../docs/results.md#a-labels-questions) has today's figures.

## Decisions

| Question | Chosen | Passed over |
|---|---|---|
| A duet's second key | A further effect with the same id, in which the main key is refused. Slots, files and the copies' audit needed no change. | Effects of varying size would have changed all three. |
| Where a watched key's tree starts | The time of release is a field of the key, so counters need no list, and each copy can check a row's minute. | A file of times for the counters, which would have to be kept as long as the day. |
| Hourly and daily rollups and the main key's caps | They are offered every event. | Behind the main key they would lose its 30 to 38% too, and the estimator has nothing to read between their releases. |
| A filter's fields | They join the key. | `album=X` would have meant saves on one cluster and all events on another. |
| Namesakes | An id beside the name | Marking only names that occur twice changes a key when its namesake appears, and cuts its history. |
| A day without a catalogue | It has no such rollup. | It would publish noise around zero, which reads as "not played". |
| Releases with only a date | Not watched | A window at midnight UTC would often miss the release, and still cost a tenth of the budget. |

A first configuration was refused by the accountant: a million points with the sampler's error of 1,440 values a key needed over a third of epsilon. A daily key has one value, and the bound now says so.

## What the caps keep of an artist and a label

Noise was the expected limit, and it is not. These are the shares of plays that a daily rollup counts, for 30,000 `tidewell-fans` listeners of seed 1, pooled over artists with about 7,000 daily listeners and over labels with about 2,000 tracks.

| `per_key` | Artists: 100,000 points | 200,000 | No limit | No limit, no bots | Labels: 200,000 | 1,000,000 | No limit |
|---|---|---|---|---|---|---|---|
| 32 | 0.49 | 0.51 | 0.51 | 0.81 | 0.58 | 0.58 | 0.58 |
| 64 | 0.49 | 0.53 | 0.55 | 0.88 | 0.70 | 0.71 | 0.71 |
| 100 | 0.47 | 0.53 | 0.57 | 0.90 | 0.76 | 0.78 | 0.78 |
| 200 | 0.45 | 0.52 | 0.61 | 0.93 | 0.70 | 0.88 | 0.88 |

Two fifths of such an artist's raw plays lie past some listener's 200th of the day, and nearly all of those are bots'. No setting in the table comes near ±10% of that raw truth. Without bots, the example's 200,000 points and 64 a key keep 0.85.
Keeping 0.90 takes a million points, and so five times the example's 16% of the budget for the same noise. For labels the limit is the million points that an account can hold.

### What the error is made of

That table misleads, and so did the ±65% that the benchmark first gave for an artist's week. Both pool all artists of one size, but the bots' loops lie on one such artist in 40, who loses nearly all.
The benchmark now judges each key with its own bots. That changed the measure, not the product, and it made the label's figure worse, since labels differ.

| Seed 2 | Past `per_key` | For want of points | Noise, 9 in 10 | Error, 9 in 10 |
|---|---|---|---|---|
| The artist's week | 11% | 3% | ±9.5% | ±22% |
| The label's week | 2% | 6% | ±4.9% | ±14.7% |
| The same with twice the share, and 200 a key | 4% | 4% | ±3.4% | ±14.0% |

So honest listeners who loop a favourite are the artist's limit, and the million points of an account are the label's. The budget cannot buy either row. These are the artist's errors by calculation, from what 50,000 listeners of seed 1 keep without bots:

| Points, per key | Kept: this artist; all artists | With 16% of the budget | 50% | Scaled up by everyone's ratio: 16% | 30% |
|---|---|---|---|---|---|
| 50,000, 32 | 0.77; 0.73 | ±27% | ±25% | ±10% | ±9% |
| **200,000, 64** | 0.89; 0.86 | ±18% | ±15% | ±13% | ±10% |
| 400,000, 100 | 0.93; 0.90 | ±17% | ±13% | ±16% | ±12% |
| 1,000,000, 200 | 0.97; 0.95 | ±22% | ±13% | ±23% | ±17% |

I had assumed that one ratio for all keys would be set by the majors. For artists that is wrong: from 7,000 listeners to millions they keep 0.89 to 0.85, so an estimate would come close to ±10%. For labels it is right. The eight largest keep 0.70 and
small ones 0.95, so everyone's ratio would put a small label 15% too high. An estimate therefore needs tallies that leave the largest keys out, and these rollups have no tallies at all. [daily-estimates.md](daily-estimates.md) has what was built.

## The ledger's time

A leader's processor time for each event, by `bench/run judging-once --kind tidewell_fans --events 10000000 --leader-only --rollups-of FILE`. Each is one run on a heavily loaded machine, and the 9.7 had a profiler on.

| | No rollups | Only the watch list | The example |
|---|---|---|---|
| 32,768 tracks cached as nested arrays | 1.2 µs | | 9.7 |
| 131,072 cached as one array each, two interpolations in the index, and no key made or hashed that is not offered | 1.2 | 2.5 | 6.0 |
| A bit set of the watched tracks, where nothing else needs the catalogue | | 1.3 | |

The second row's parts were not timed apart. In the first profile, the catalogue took 37% of judging, and reading a listener's earlier plays 23%, since a label's key has up to 300. A listener takes 36 KB with the example, against 8 KB.
Under n² charges a count for each key would do in place of its plays, which should cut both. A catalogue that does not fit the page cache has not been measured.

## Exact charges

They were better than spaced ones in [every column that was measured](results-of-4.0.0.md#exact-charges), by little on ordinary days, and are the default. [prices-by-key.md](prices-by-key.md#solved-prices) has the choice of `per_key`.

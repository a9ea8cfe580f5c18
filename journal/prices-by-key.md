# Prices by key

Release 3.0.0 chose preferred keys, for the reasons in the first three sections. [Solved prices](#solved-prices) have replaced them.

## The problem

About three quarters of an ordinary day's events fall on keys that are too small to read. They use up the same points as the others, so they
force large caps, and with them noise, on the keys that can be read.

## Options

The norm bound holds for any public noise scale by key. So a key that was small yesterday can get f times the noise, and its events can cost 1/f²
of a point. So can a very large key, which has accuracy to spare. While building that I noticed a simpler way to the same end: leave the noise alone, and
refuse the small keys' events first.

These figures are from [the experiment](../experiments/prices-by-key), on the second playlists day of ten million listeners, seed 1. Yesterday's keys
are listed at 5.5 or 7.5 deviations in every row. A hit is listed at an anchor minute, so its median moves in steps.

| Design | Points | `estimate` (right share) | `count` | Minutes until an unannounced hit is listed | Refused: yesterday's keys, others |
|---|---|---|---|---|---|
| Plain | 210 | 21.7 (73) | 9.3 | 149 | 16%, 16% |
| Plain | 120 | 22.0 (70) | 2.5 | 133 | 29%, 29% |
| Prices: large keys at twice the noise | 180 | 21.1 (73) | 9.1 | 149 | 18%, 18% |
| Prices: other keys at 1.4 times | 120 | 22.8 (76) | 5.7 | 149 | 20%, 19% |
| Prices: other keys at twice | 100 | 23.1 (76) | 6.9 | 181 | 18%, 15% |
| Prices: other and large keys at twice | 100 | 23.4 (80) | 12.0 | 181 | 13%, 13% |
| Prices: other keys at three times, large at twice | 70 | 23.6 (79) | 8.8 | 199 | 16%, 13% |
| Other keys reach 50% of the points | 90 | 23.7 (78) | 11.3 | 181 | 18%, 61% |
| 60% | 120 | 23.5 (79) | 14.7 | 149 | 14%, 47% |
| **70%** | 150 | 23.1 (78) | 16.6 | 149 | 12%, 36% |

I had hoped that pricing only the large keys would be free. It gained nothing: they hold too few of the events, and have their own noise to pay early in the day.

## The choice for 3.0.0

Keeping points back gives `estimate` what prices give, does more for `count`, and delays hits less. It also leaves the proof as it is. Prices
would let a listener touch more than `points` keys, which steps 2, 5 and 6 count on, and every counter and answer would need each key's own scale.

It is a switch, `caps.prefer_known_keys`, and not the default. A hit that nobody announced loses a third of its events, so it needs about a tenth more plays to be
listed, even where the median above does not show it. Its `count` is also far below the raw one on its first day. Releases that the catalogue names are preferred.

| Question | Answer |
|---|---|
| How does a ledger know the keys? | From a Bloom filter in the day's rules, which go through its log. The file of known keys arrives in its own time, so a verdict cannot wait for it. |
| Why only 32,768 keys? | Readers need the filter for as long as the day is kept, so it is in every node's view, at 44 KB a day. |
| Why separate tallies? | The two kinds lose very different shares of their events. A listener's sample is only divided between them, so it costs no budget. |
| Why no rollups? | A rollup's key mixes preferred and other keys in its own proportion, so no group's ratio fits it. |
| Why not above 1,000 points? | Such days list a million keys, and nearly all of those would bear the refusals. |

## Solved prices

Preferred keys served neither rollups nor heavy days, so the first customer could not use them. And the experiment above had asked the wrong question: it gave all of yesterday's keys one price.
The gain lies in giving the *smallest* of them much less noise, up to a price of 5.7. `PriceChooser` solves for the ladder with a model of a key's useful share.

### What each part gains

These are useful shares in % of a second day of seed 1, with the right share in brackets, at one fixed height of the known keys' thresholds. `albums` has 1.5 million listeners on 15% of its tracks, and 340 points before prices.
[Results](results-of-4.0.0.md#known-keys-and-prices) has the held-out figures.

| `albums` | Per key | Mean price | Useful share |
|---|---|---|---|
| Spaced charges | 6 | | 13.57 (71) |
| Exact charges | 6 | | 13.62 (72) |
| The same | 12 | | 13.92 (73) |
| Prices for listed keys | 6 | 1.43 | 15.26 (78) |
| And for their tracks in other regions, by look-ups | 6 | 1.44 | 15.75 (74) |
| For every key over 4 deviations, which no controller can look up | 6 | 1.45 | 16.13 (72) |
| With look-ups, and a lower mean price | 6 | 1.24 | 15.30 (74) |
| A higher one | 6 | 1.75 | 15.97 (73) |
| No price over 2.8 | 6 | 1.35 | 15.29 (73) |
| Priced keys have tallies of their own | 6 | 1.44 | 14.70 (69) |
| More of the budget on the tree's top levels | 6 | 1.44 | 15.64 (74) |

The heavy day is one `tidewell` region, with 70,000 listeners standing for three times as many.

| `tidewell` | Points, per key | Refused | Useful share | `count` |
|---|---|---|---|---|
| Spaced charges | 16,000, 31 | 30% | 19.6 (66) | 7.1 |
| Exact charges | 16,000, 31 | 23% | 20.0 (68) | 9.1 |
| | 16,000, 100 | 30% | 21.1 (71) | 6.8 |
| | 8,000, 31; 60; 100 | 38%; 43%; 49% | 21.0 (67); 21.3 (68); 20.7 (66) | 4.5; 3.4; 2.1 |
| | 24,000, 60 | 19% | 19.9 (70) | 11.1 |
| Prices for listed keys, mean 1.3 | 16,000, 60 | 26% | 22.2 (75) | 8.7 |
| Mean 1.44 | 16,000, 60 | 26% | 22.4 (76) | 8.6 |

### Decisions

| Question | Chosen | Why |
|---|---|---|
| The highest mean price | 1.3 | It has over four fifths of the gain of 1.44, and gives an unannounced hit 14% more noise, not 20%. |
| Prices under 1 for giants | None | Every event still costs a point, so the bounds on tallies, listing and the sampler stand. What they would gain was not measured again. |
| Tallies | Shared by all prices | I had expected priced keys to need their own, as preferred keys did. Their estimates are within 2% of the others' without, and halving the sample costs a point. |
| `per_key` | 6 at 240 points as before, and 75 at 16,000 | 12 gains 0.3 on an ordinary day, but its repeats ask for a quarter more points, which the next day would grant. |
| Points | Chosen as without prices, then multiplied | Rollups and the next day start from the plain figure, and a day whose draft fails needs no other caps. |
| The table's place | A shared file that every node keeps as long as the day, and that the day's backup holds | In the plan, 125 KB or more for each day would stay in every node's view for ever. In the counters' files, every row would have to carry its price to the reader. |
| A copy without the table | It applies entries and leaves their prices unchecked | Otherwise a new node would hold up its shard. Leaders and counters do wait. |

### What failed

- **The first version under-noised every key.** Rollups take the day's points as they were before the multiplication, and the accountant got the main key's points through the same method. So ledgers allowed 1.25 times what the noise
  covered. Every unit test passed. The audit's first priced game gave an exact shift of 1.276 against an allowed 1.146, before anything was merged.
- A ledger's view of the shared files was a lambda, which silently had no tables, so a priced day gave no verdicts. Only `PricesIT` saw it.

### What is left

- Heavy days gain least. [heavy-days.md](heavy-days.md) has what was tried for them.
- A catalogue's new releases get no price. Their size is unknown, and the watch list serves their first two hours.
- Neither the seeded simulation nor the fault checker runs a priced day. What the table costs a ledger for each event was not timed.
- A tree of another shape for each size of key was not tried.

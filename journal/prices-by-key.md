# Prices by key, and preferred keys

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

## The choice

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

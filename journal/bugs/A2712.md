# A2712: with prices, albums read far too low, with narrow intervals

**Found by** a model tester of 6.0.0.

**How it showed.** Under default settings, a track with 1,542 plays read -131 to 3, and 60 of 60 albums missed their intervals by a quarter.

**Cause.** The estimator scales a key by its region's share of refusals. Prices break that: an album's tracks all get like prices, so their listeners run out of points long before others do. 6.0.0 allowed a price of 11 on as few as 83 points.

## What was tried

`PlannedHabitsTest`'s four audiences went through planner, caps and estimator for four days, one run each. These are the keys whose day's total lay outside its interval, on the worst planned day.

| Rule | Light, of 188 | A tenth play albums, of 860 | Playlists of 50, of 220 | A niche, of 820 |
|---|---|---|---|---|
| 6.0.0 | 28 | 835 | 77 | 516 |
| Taken back to 5.0.0: prices up to 5.7, points fall by half | 6 | 773 | 38 | 381 |
| Prices up to 2.8 | 6 | 748 | 38 | 681 |
| Up to 2 | 6 | 495 | 39 | 494 |
| No prices | 7 | 15 | 22 | 39 |
| Up to 2.8, and 48 plays always fit. The interval allows for listeners who play half on such keys. | 7 | 488 | 4 | 200 |
| The same for listeners who play only those | 7 | 101 | 4 | 163 |
| And who ask for twice as much as others | 7 | 8 | 4 | 100 |
| **And three times as much** | 7 | 8 | 4 | 60 |

I had expected the take-back to suffice, since 5.0.0 passes the tester's script. It does not: even a price of 2 spoils half of the intervals where a tenth of the listeners keep to albums. So 5.0.0 had this bug too, and no bound on prices alone mends it.
The last row was measured with prices up to 2.8; with prices up to 2, the test holds every day under a tenth.

On `playlists` (10 million listeners, seed 1, second day, one run each), prices up to 2.8 gave a useful share of 25.0% (75.9% right), and prices up to 2 gave 24.8% (74.5%). 6.0.0 had 26.3% (75.9%).
I chose 2: with 2.8, only 53 to 171 of the second audience's 860 keys read within 10%, against 260 to 282.

## The fix

- Prices are 1.4 or 2, with a mean of at most 1.3. A price must leave a listener 48 plays, as the least points do. That acts at once, also before `finalize`.
- Points fall by at most half a day again ([O2101](O2101.md)).
- Version 7 of the estimator raises a priced key's upper end (`DearListening`). It reads from the published activity how many fewer events would count if each cost that price and the listeners asked for three times as much. It acts on days that are planned after `finalize`.

**Cost.** These are useful shares in % on second days of 10 million listeners, with the right share in brackets, one run each. They include the cost of [O2101](O2101.md), which `casual` and `light` pay on that day only. Days of under 68 points have no prices.

| Day | 6.0.0 | Now |
|---|---|---|
| `playlists`, seed 2 | 26.1 (78) | 24.7 (75) |
| `casual`, seed 2 | 22.3 (76) | 20.9 (74) |
| `fans`, seed 3 | 23.7 (77) | 22.3 (75) |
| `hits`, seed 2 | 41.8 (79) | 40.7 (78) |
| `light`, seed 2 | 25.4 (79) | 22.6 (73) |
| `albums`, seed 2 | 17.6 (84) | 15.8 (82) |

Only `albums` was run again on 6.0.0; the other figures of that release are its published ones. There, a total's mean reach grew from 15 to 23%.

**Left.** The *value* of such a key is still low, by a tenth or more for two thirds of the second audience's keys, against a tenth of them without prices. A count of refusals by key would mend that, and narrow the intervals again.

**Tests.** `PlannedHabitsTest`; the first row above is its harness on 6.0.0's planner. `PricesTest` holds the two bounds. `PricesIT` now runs on 110 points with more tracks, since its 48 points allow no price.

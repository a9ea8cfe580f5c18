# Look-ups of the whole catalogue, stronger prices, and one threshold

## The problem

A later day's useful share was 24.8% on `playlists`, 19.5% on `casual` and 22.8% on `fans`. A numerical model found the mechanism near its limit, and promised 27.4, 24.8 and 24.6
from three changes to the planning: points that refuse 15%, one threshold for known keys, and look-ups of every catalogue key with a mean price of 2.
The guards were 75% of rows right, four fifths of `count`'s useful share, and an unannounced hit at most a third later.

## What each change gains

These are second days of 10 million listeners on seed 1, from [the experiment](../experiments/whole-catalogue), one run each. Cells are useful shares in %, with the right share in brackets, by the known keys' one threshold.

| Day | Points | Mean price | Catalogue's look-ups | Refused | 5.5 | 6.5 | 8 | 10 | `count` at 6.5 |
|---|---|---|---|---|---|---|---|---|---|
| `playlists` | 240 | 1.3 | None | 12.9 | 25.3 (73.5) | 24.9 (76.9) | 24.2 (80.7) | 23.2 (84.7) | 16.5 |
| | 240 | 1.3 | 160 million | 12.8 | 25.9 (69.4) | 25.4 (73.8) | 24.5 (78.3) | 23.2 (82.8) | 16.6 |
| | 240 | 2 | None | 12.7 | 26.1 (76.6) | 25.8 (79.1) | 25.3 (82.0) | 24.4 (85.2) | 16.7 |
| | 240 | 1.7 | 160 million | 12.7 | 26.8 (70.2) | 26.2 (73.8) | 25.3 (78.0) | 24.0 (82.6) | 16.7 |
| | **240** | **2** | **160 million** | 12.6 | 27.1 (71.1) | 26.6 (74.4) | 25.7 (78.4) | 24.4 (82.8) | 16.6 |
| | 240 | 2 | 320 million | 12.6 | 27.2 (70.7) | 26.6 (74.0) | 25.7 (78.0) | 24.4 (82.4) | 16.7 |
| | 200 | 2 | 160 million | 15.4 | 27.3 (70.5) | 26.8 (73.7) | 26.0 (77.5) | 24.8 (81.6) | 13.6 |
| `casual` | 240 | 1.3 | None | 3.5 | 18.7 (78.1) | 18.4 (81.3) | 17.9 (85.1) | 17.1 (88.7) | 15.6 |
| | 140 | 2 | None | 7.1 | 20.6 (82.3) | 20.4 (84.6) | 20.1 (87.4) | 19.5 (90.4) | 17.3 |
| | 170 | 2 | 160 million | 5.3 | 21.7 (73.2) | 21.2 (77.1) | 20.5 (82.0) | 19.4 (87.2) | 17.8 |
| | 140 | 2 | 160 million | 7.0 | 22.2 (73.9) | 21.8 (77.7) | 21.1 (82.3) | 20.0 (87.2) | 17.7 |
| | 140 | 2 | 320 million | 7.1 | 22.5 (74.0) | 22.1 (77.7) | 21.3 (82.1) | 20.2 (87.0) | 17.9 |
| | 120 | 2 | 160 million | 8.2 | 22.7 (74.6) | 22.2 (78.2) | 21.5 (82.6) | 20.5 (87.3) | 17.4 |
| `fans` | 240 | 1.3 | None | 15.8 | 25.4 (67.0) | 25.0 (70.2) | 24.4 (73.5) | 23.6 (76.3) | 13.5 |
| | 240 | 2 | 160 million | 15.4 | 26.7 (67.4) | 26.3 (70.3) | 25.7 (72.9) | 24.8 (75.4) | 13.6 |
| | 300 | 2 | None | 12.3 | 26.2 (70.9) | 25.9 (73.0) | 25.4 (75.5) | 24.5 (78.1) | 16.9 |
| | 300 | 2 | 160 million | 12.3 | 26.9 (66.6) | 26.4 (69.3) | 25.6 (72.4) | 24.5 (75.9) | 16.9 |
| | 360 | 2 | 160 million | 10.3 | 26.6 (67.0) | 26.1 (69.8) | 25.3 (73.2) | 24.1 (77.0) | 19.0 |

At 75% right:

- **Stronger prices** gain about a point on `playlists` and `fans`. They delay an unannounced hit by up to a quarter, and a few by more.
- **The catalogue** gains 1.6 on `casual` and 0.3 on `playlists`, and loses 0.9 on `fans`. I had expected it to be most of the gain. But it adds only the smallest keys, whose rows are the least often right. Twice the look-ups gain at most 0.3 more.
- **Fewer points** gain 0.2 on `playlists` and take `count` to the edge of its guard. On `casual`, 120 in place of 140 gain 0.5.

## Decisions

| Question | Chosen | Why |
|---|---|---|
| Points that refuse one share of the events | No. They still refuse a share of the demand, and only fall freely after a guess. | At an equal refused share, `playlists` needs a threshold of 6.7 and `fans` one of 10, and nothing published tells them apart. At an equal share of the demand, `fans` refuses more, and that does. The second target stays too: it keeps listeners who are all alike within their points. |
| The threshold | One, from 6 to 10, by the refused share | It is a fit to these three rows of seed 1, not to one shape, and a day as uneven as `fans` that refuses less will have about 71% right. A higher threshold for dearer keys gave 26.4 at 75% on `playlists`, the same as one for all. |
| The refused share after other caps | Foretold from the activity | Otherwise `casual`'s second day would get the usual 8, and lose a point. It foretold 8.1% for 8.2% there, and 12.6% for 12.3% on `fans`. |
| The catalogue where the threshold is 10 | Left out | It gains nothing there, and costs 2 points of right share. That also spares heavy days the work. |
| How the keys are looked up | Plainly, through the counters, up to 160 million | The union of played keys and of noise alone would be cheaper for a huge catalogue, but needs a second way to read counts, and a proof that both agree. |
| Keys that noise alone carries over the bar | At most 50,000, by raising the bar | Their counts are taken off the forecast of the mean price, which would otherwise pay for events that nobody sends. |
| Stronger prices above 500 points | No | [Heavy days lost](heavy-days.md) by a mean price of 1.6, and twice the points would take ledgers past their exact tables. |
| A plan that is overdue | It keeps what the look-ups have found | Without that, a large catalogue would cost a late day all of its known keys. |
| During an upgrade | Prices stay mild, and the catalogue is left out | The points and the threshold are only numbers in the plan, of a kind that 5.0.0 writes too, so the old ladder could be deleted. |

## The result

These are second days of other seeds, from `bench/run listing --shape S --days 2 --quick`, one run each. They came before the rule for giants, and before fewer small regions were withheld.

| Day | 5.0.0 | Now | `count`: 5.0.0, now | Inside their intervals | Target |
|---|---|---|---|---|---|
| `casual`, seed 2 | 19.5 (89) | 22.1 (75.5) | 16.2, 17.8 | 99.1% | 24.5 |
| `fans`, seed 3 | 22.8 (76) | 23.4 (76.0) | 13.3, 13.2 | 98.1% | 24.5 |

**Every target is missed,** since the right share binds first. On `casual` the hit that is delayed most comes 18% later, and on `fans` the median one 18%.
On seed 1, `playlists` read 26.3 (75.9).

A key of 50 deviations or more keeps the lowest threshold, as under the ladder. That gains 0.1 on `tidewell`, which reads 35.3 (63.8) where 5.0.0 read 35.3 (64.6). Both had at most 100 million events a region, so they err low.

## The finished release

These are second days of 10 million listeners at 8f465eeb, from `bench/run listing --shape S --seed N --days 2 --quick --baseline`, one run each. No setting was chosen on these seeds.

| Day | Useful share (right share) | Target | `count`: 5.0.0, now | Totals and hours inside their intervals | Times the audience for DP-SQLP | Median minutes until a hit is listed: 5.0.0, now |
|---|---|---|---|---|---|---|
| `playlists`, seed 2 | 26.1 (77.7) | 27 | 16.6, 16.4 | 99.0%, 96.7% | 7.5 | 117, 137 |
| `casual`, seed 2 | 22.3 (76.3) | 24.5 | 16.2, 17.8 | 99.1%, 96.2% | 7.2 | Not recorded, 120 |
| `fans`, seed 3 | 23.7 (76.7) | 24.5 | 13.3, 13.3 | 98.1%, 97.2% | 6.7 | 119, 141 |
| `hits`, seed 2 | 41.8 (79.0) | | Not measured, 28.7 | 99.1%, 96.9% | 7.3 | Not measured, 137 |
| `light`, seed 2 | 25.4 (79.1) | | Not measured, 20.7 | 99.0%, 96.3% | 5.3 | Not measured, 99 |

`tidewell`'s third day reads 39.0 (74.1) with a `count` of 16.8, where 38.9 (75) and 16.2 were recorded. That is one run of `bench/run accuracy --parts tidewell` on seed 2, which errs low.

The figures of 5.0.0 are the earlier ones, and were not run again. So the guard on hits is checked for the median of twelve, and not for each.
The shape `niches`, and the look-ups' time on a real catalogue, have not been measured.

### Fewer points for `casual`

It misses its target by most, and refuses only 7.5% of its events. [`Points.java`](../experiments/whole-catalogue) planned seed 1 under other points.

| Points before prices | Refused | Threshold | Useful share (right share) | `count` |
|---|---|---|---|---|
| **130** | 7.6 | 6.1 | 22.2 (76.5) | 17.7 |
| 105 | 9.5 | 7.0 | 22.4 (80.0) | 16.4 |
| 85 | 12.3 | 10 | 20.6 (90.9) | 12.6 |

The threshold rises and takes back what the smaller noise gives, although this shape has right rows to spare. By the first table, 105 points at a threshold of 6 would read about 23.
That needs a threshold which tells `casual` from `playlists` at one refused share, and so would be a fit to the generator. No constant was changed.

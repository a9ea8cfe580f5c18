# Estimates for daily rollups

## The problem

An artist's week was off by ±22% and a label's by ±15%, against an aim of ±10%. [Most of that was bias](catalogue-rollups.md#what-the-error-is-made-of): the caps take 14% and 8% of their plays, and nothing added those back.
No share of the budget cures a bias, and caps that keep more need more noise than the whole budget can pay for.

## Designs

Only the last was built. The others were weighed on paper.

| Where the kept share comes from | Why not, or why |
|---|---|
| The main key's tallies | They measure other caps. A listener's plays of one artist add up over many tracks, and cost n² where a track's cost far less. |
| Tallies of the rollup's own, over all keys | One ratio suits artists, but the eight largest labels would set it for all labels, and put a small one 15% too high. Bots would be in it too. |
| Such tallies by yesterday's size of a key | It would follow the listeners' habits by itself, within the budget. It needs a table of sizes in every ledger, and new steps in the proof and the audit. It is the better design, and is left to do. |
| **A table by a key's size, which `plan` measures on a sample and the settings hold** | Reading it is post-processing of the count and the day's plan. But no budget covers the table, as none covers caps that are chosen from real events, and it goes stale unseen. |

## What each change gained

Errors of the week on seed 2, for nine keys in ten. The second and third rows are from one run. In it each key has its own listeners, where the first row's pooled them, which hid how keys differ.

| | Artist: share, points, per key | Artist | Label |
|---|---|---|---|
| Counts | 16%, 200,000, 64 | ±22% | ±15% |
| Counts | 33%, 100,000, 128 | ±28% | ±14.5% |
| Estimates | The same | ±10.7% | ±8.4% |

## What is left of the error

[The experiment](../experiments/daily-caps) divides each small artist's count by the best share for her size, on seed 1. It allows for the one artist in 37 whom a bot loops, and who is wrong under any caps.

| Points, per key | Kept | Error with 16% of the budget | 25% | 33% | 45% | Without noise |
|---|---|---|---|---|---|---|
| 25,000, 64 | 56% | 12.5 | 11.9 | 11.6 | 11.4 | 10.6 |
| 50,000, 64 | 71% | 11.4 | 10.5 | 10.2 | 9.8 | 9.1 |
| **100,000, 128** | 77% | 11.6 | 10.2 | **9.6** | 9.0 | 7.5 |
| 200,000, 200 | 85% | 13.2 | 11.1 | 10.0 | 9.1 | 5.8 |
| 400,000, 300 | 91% | 16.4 | 13.4 | 11.9 | 10.4 | 4.3 |

The last column is how artists of one size differ in what the caps take, which no table can know. Caps that shrink it add as much in noise, so the example's are the best of the twenty that were tried.
On seed 2, which is another service than the one that the table was measured on, the usual artist reads 2% high, and 9.6 becomes 10.7. A share of 45% would gain 0.6 for a quarter of what the main key has left, and was not taken.

## A table that does not fit

The first replay had 4,000 listeners under the tables of 40 million. Its counts agreed with the simulation, but its three largest labels read 32% low, all outside their intervals: they were majors with the counts of small labels.
Anybody who copied the example would have had the same. So a table now names its day's events, and a read compares them with those that the main key's tallies show. On four simulated days of 40 million listeners, one with rising caps,
the tallies were within 1.3% of the shape's mean events. A day that is over a quarter off has no estimates. That limit is a guess at a real week's rhythm.

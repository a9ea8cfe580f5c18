# A first day that fits

## The problem

A first day had 120 paced points. That refused 97% of Tidewell's events, and on ordinary days [pacing itself](generator.md#fans) cost up to a tenth of the
useful share. More points alone cannot serve both: the noise is frozen with them, and Tidewell wants about eighty times what an ordinary service does.

## Ordinary days

`fans`, 10 million listeners, seed 1, where a tuned DP-SQLP has 9.5%. The rows that may rise pay for that with 0.5% more noise.

| First day: points, per key | `estimate` (right share) | `count` | Minutes to list the median hit |
|---|---|---|---|
| 120, 4, paced | 19.1 (63) | 1.2 | 137 |
| 192, 5, may rise | 20.8 (74) | 7.8 | 138 |
| 240, 4, may rise | 20.0 (74) | 9.8 | 138 |
| **240, 6, may rise** | 20.7 (77) | 10.7 | 138 |

240 keeps `count` above DP-SQLP. It is a multiple of 24, so the tallies' strides grow by exactly a rise's factor.

## How caps change

[privacy.md](../docs/internals/privacy-proof.md#10-caps-that-rise-within-a-day) has the proof. These designs were weighed on paper, and only the last of each table was built.

| The budget | Why not, or why |
|---|---|
| Start large, and fall on ordinary days | The first tree's noise, nine times too large, would stay in every count until midnight. |
| A new tree that measures the whole day again | It carries no old noise. But it charges listeners who have nothing left, so a fifth of the budget would have to be held back for as long as a rise is possible. |
| Convert each account at its first play of a period | Early events come out of order, so an account would have to record its period. |
| **Keep the account, and divide later charges** | No new state, any order of events, and a ledger that has not heard only charges more. |

| Telling the counters | Why not, or why |
|---|---|
| They wait for the controller before closing a minute | A cluster that catches up would need a round trip for every two minutes. |
| They read the view, and count again if they heard too late | Privacy would rest on a rare path of repair. |
| **The ledgers' seals carry the factor, and counters take the largest** | Rows and their factor travel in one hash chain, so there is no race to lose. |

A wrong guess: that the listing threshold needed only the new standard deviation. Whoever steers many listeners can time the rises, so the bound
must run over all timings. After two rises that raises the threshold by 15%. A model that had not written the proof found that each tree's rounding needs a unit too.

Estimates take the whole day to have had the caps of the latest period, and convert earlier tallies to its strides. The tallies get a new tree as well, so that subtracting
an earlier period's total takes its noise out with it. With one tree it would have added some.

## When to rise

What a listener spends before a rise is gone, so minutes matter. `tidewell-fans`, seed 1, with at most 60,000 listeners simulated for a region, which makes all right shares
too low. Listing did not yet allow for the timing.

| Caps | `estimate` (right share) | `count` | Refused |
|---|---|---|---|
| 120 points, paced | 16.4 (21) | 0.1 | 97% |
| 24,000 from midnight | 37.3 (55) | 23.4 | 24% |
| 240, and 24,000 from minute 4 | 36.6 (55) | 12.6 | 29% |
| From minute 8 | 34.4 (54) | 3.7 | 35% |
| From minute 16 | 27.5 (48) | 0.8 | 46% |

One minute's evidence is too little for a step that multiplies the noise by ten and cannot be taken back. So there are two. Here 100,000 listeners stand for a region of 3 million, and of 300,000.

| Minute: factor | 3 million | 300,000 |
|---|---|---|
| 24,000 points from midnight | 48.4 (56) | 25.7 (63) |
| 2: 8, then 8: 40 | 44.8 (51) | 26.5 (61) |
| 2: 8, then 8: 50 | 46.9 (55) | 26.7 (64) |
| **2: 8, then 8: 100** | 48.0 (58) | 27.1 (71) |
| 2: 8, then 4: 100 | 48.2 (58) | 27.3 (72) |
| 3: 8, then 8: 100 | 47.5 (58) | 26.5 (71) |

Extrapolating the demand's growth cannot tell the services apart. For the first hour a seen listener's mean demand grows almost linearly on `fans` too, because everyone who
has been seen is in a session. Only its level differs: after 8 minutes it is about 7 points there, and 38 on `tidewell-fans`, at 31 per key. So the chooser sets aside one generous sitting,
and extrapolates the rest.

Holding back most points in the day's first minutes would help a replay that starts at midnight, but not a cluster whose producers start at noon. It was not built.

## Pacing

In the same region of 3 million, pacing lowers the useful share at 12,000 points from 49.5 to 48.8, and that of `count` from 14.9 to 9.6. At 1,000 points it raises the first from 24.5 to 27.8.
So a day is paced only if the day before shows that its points refuse over 40% of the demand, which takes a shortage of memory. Pacing is never switched on within a day.

## What is left

- **`tidewell`'s first day fell short of its aim of 38% with 70% right** ([heavy-days.md](heavy-days.md) goes on from here). Caps alone cannot close the gap in this benchmark. On seed 1, with at most 400 million events a region, it has 31.3 (67), while
  16,000 points from midnight have 34.3 (64) unpaced and 33.8 (63) paced. A last step of 50 gives 31.3 (64).
- Services of 200 to 400 events a listener do not rise, and count 50 to 30% of their first day without a hint. Nothing paces them, so their heavy listeners count little in the evening.
  The sitting was sized at 31 per key, but a first day's 6 hide much of the demand, so it is more generous than was meant.
- `playlists` loses 0.7 of a point on its first day, from 20.6, while its right share goes from 79 to 86%. Its median hit is listed after 117 minutes in place of 101, and the one that suffers most after 107 in place of 77.
- At first the day after a rise kept the guessed points, and `full-rate` rose a third time, to 48,000. Now a whole measured day replaces the guess, and a third rise needs twice the reason.
- On a first day with a few thousand events or more, `replay` waits for each release before it moves the clock on. What that costs was not timed.

# Tallies for the whole day, and intervals for estimates

## The problem

Tallies sampled one event in 16 and stopped after 32, so they followed a listener for 512 events. At 3,240 events a
listener, keys of 24,000 plays got an estimate of 6,500, with no flag. Changes had no estimate at all, and since the caps
refuse more as a day goes on, a steady track's hourly counts fell by 45% on the albums day, and by 61% under fixed caps.

## Tallies

| Option | Verdict |
|---|---|
| A stride from the caps | That was the design. It fails whenever the caps are wrong, which is when it is needed. |
| One key, with heavier weights for later events | Not built: the norm is the sum of the weights, so it grows with the activity covered. |
| **Tiers on separate keys** | Squares add, so four tiers and the counted sample fit in the old norm of 32. They follow a listener to about 75,000 events, with no new state. |

Counted events got a sample of their own, by marks along the points spent. In the tiers they would have been a thirtieth of a
sparse sample under pacing. It needs no counter, which the state had no room for.

A sparse tier's noise stands for up to 512 times as many events. So the reader expects each tier from the one before it, and never
believes more listeners in it than filled that one. A few bots stay under the noise of the last tiers, and inflate nobody.

## Intervals

An interval from noise alone is far too narrow for large keys, whose error is their listeners' being capped more or less than
the region's. On the albums day, seed 1, the logarithm of a large key's ratio over its region's had these deviations:

| Refused | 12% | 20% | 29% | 45% |
|---|---|---|---|---|
| Deviation | 0.24 to 0.27 | 0.15 to 0.25 | 0.14 to 0.18 | 0.14 to 0.16 |

A constant 0.25 held 99.9% of large keys at the default caps and 97% at fitting ones. 0.15, plus 0.3 times the sixth power of the counted share,
held 98.8% and 95.8%. Real histories give 0.15 to 0.35, so it was not lowered further, although the older shapes, where taste does not
depend on activity, are then covered nearly always. The length of a run of refusals was set on Tidewell's day, seed 1.

A change uses the counted share of its own minutes. That is measured as a share and not as a ratio, which has no value once counts
have frozen. At first noise that inflated a period's events also made its share look sure, and hourly ratios were 21% off (RMS) at
epsilon 0.3. Dividing by the events less two deviations gave 18%, but made a small heavy audience's hours fade more. It is 1.5.

## Saturation

No interval is honest when the counted events may be any few, so such a row has a flag and no upper bound.

The first flags needed the tallies to measure something. A review showed 2,000 listeners of 2,016 plays with an estimate a twentieth of
the raw count, unflagged. The activity levels that set the caps have a sixteenth of the noise, so they now reverse the burden of proof.
These are the percentages of a large key's readings from 03:00 on, over four draws of the noise, at the defaults:

| Listeners | 300 | 1,000 | 2,000 | 4,000 | 8,000 | 15,000 | 30,000 | 100,000 |
|---|---|---|---|---|---|---|---|---|
| 2,016 events each: flagged | 0 | 23 | 88 | 96 | 100 | 98 | 87 | 8 |
| Unflagged, and the interval too low | 99 | 76 | 11 | 3 | 0 | 1 | 0 | 0 |
| 300 events each: unflagged and too low | 10 | 11 | 10 | 5 | 1 | 1 | 0 | 0 |

With 20 or 92 events each, nothing was flagged or too low. Flagging every audience under 2,000 would tell
each small trial with nothing capped that its counts had frozen, so the rest is left to the upper end.

## What the upper end cannot rule out

The upper end assumed light listening wherever the tallies said nothing. Now, if they do not confirm the ratio and the activity levels do not rule
heavy listening out, it takes the highest ratio that the first two capped tiers allow. Where the counted tally may be mere noise no ratio is
too high, so it stops at 39, where a flat prior on the counted share would. The key's own noise is scaled by that ratio too.
These are the percentages of unflagged and too low readings with 2,016 events each, before and after. They come from `SimulatedDay`: every seventh minute
from 03:00, four draws of the noise, and a key with a thousandth of the events, whose own noise hides some misses.

| Listeners | 300 | 1,000 | 2,000 | 4,000 | 8,000 |
|---|---|---|---|---|---|
| Self-set caps | 60, 0 | 54, 0 | 14, 3 | 5, 3 | 0, 0 |
| Fixed caps | 58, 0 | 91, 0 | 86, 0 | 26, 0 | 21, 0 |

Light audiences pay with a wide upper end: up to about 2,000 listeners under self-set caps, and 8,000 or more under fixed ones.
At first the movers' test took the allowance as each period's own bias, and missed four of ten albums that had grown fiftyfold. It now leaves it out.

## Keys with hours of their own

The caps refuse more as a day goes on, so a key that is played only in the evening has a higher ratio than the day. With 92 to 3,240 events a listener,
the upper end of a key played from 18:00 on was 0.87 to 0.41 times its raw count, and unflagged.

| Option | Outcome |
|---|---|
| Give every key the later half's upper end once half of the events is refused | It made every interval of a heavy day up to four times as wide, and still missed below that share (0.62 to 0.87). |
| Scale each key's two halves by their own ratios | 0.97 to 0.99 times the events within 10% on the albums day: it adds more noise than it removes bias. |
| The same, shrunk towards the region's halves with a deviation of 0.1 or 0.2 | 20.34% and 20.31% on the playlists day, against 20.40%. Large steady keys also swung more than their counts. |
| **The same, only for a key that is three deviations from its region** | 20.39%. Chosen. A key of the later half is estimated within 8%. |

It costs each row one more published value, halfway through the day so far. Within a half the hours are still unknown, so a key of the last
two hours is estimated 12 to 30% too low, and one of the first three up to three times too high. The interval reaches to both.

## Movers

Thousands of keys are tested at once, so they are chosen by Benjamini and Hochberg's procedure. Two periods of one day share noise, and
the test uses their exact covariance. Their biases are taken as independent, since how much of a key's bias persists was not measured.

On the demo's three nodes, on a heavily loaded machine, the best of three requests took:

| Keys | 10 | 5,000 | 100,000 |
|---|---|---|---|
| Movers, six hours against the day before | 0.03 s | 0.37 s | 3.9 s |
| A look-up with the same `since` | 0.04 s | 0.28 s | 2.2 s |
| A series of 16 hours | 0.03 s | 1.4 s | |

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

With 20 or 92 events each, nothing was flagged or too low. Flagging every audience under 2,000 would close the rest, and would tell
each small trial with nothing capped that its counts had frozen.

## What did not help

Scaling the day's two halves by their own ratios, to follow keys with a rhythm of their own, gave 0.97 to 0.99 times the events within 10%
on the albums day. It adds more noise than it removes bias. So a key that is played only late is still estimated too low.

## Movers

Thousands of keys are tested at once, so they are chosen by Benjamini and Hochberg's procedure. Two periods of one day share noise, and
the test uses their exact covariance. Their biases are taken as independent, since how much of a key's bias persists was not measured.

On the demo's three nodes, on a heavily loaded machine, the best of three requests took:

| Keys | 10 | 5,000 | 100,000 |
|---|---|---|---|
| Movers, six hours against the day before | 0.03 s | 0.37 s | 3.9 s |
| A look-up with the same `since` | 0.04 s | 0.28 s | 2.2 s |
| A series of 16 hours | 0.03 s | 1.4 s | |

# Caps that set themselves, pacing, and rollups' own caps

## The problem

The default caps, 120 points and 4 per key, refused 46% of the albums day and 97% of Tidewell's. There, 0.1% of the events
after 16:00 were counted. And rollups shared the main key's account, so a listener's fifth track by one artist counted nowhere.

Unless a row says otherwise, figures are useful shares from whole simulated days, seed 1. *Albums* has a million listeners in four
regions, or two million in ten. *Tidewell* is one region of 50,000 or 60,000 listeners at epsilon 12, which stands in for a larger one.

## Rollups

Each rollup has its own account, and its share of the tallies' budget. With the same points, the noise is what it was, so
only the tallies pay: the main key's get 1/√share noisier. The cap rule's version moved from the calibration into the
parameters, because the budget of a deleted day is computed again from those alone. Stored settings with rollups and an
epsilon near 0.1 cannot pay the sampler's reserve for the further tallies, and stay on the first rule.

## What to measure

| Statistic | Why not, or why |
|---|---|
| The refused share, from the tallies | It costs nothing, but 97% says little about how far to go, it has no number of listeners for the memory bound, and estimates can be off. |
| Listeners by their number of events | It misses repeats. The full-rate day's best points are five times its mean events. |
| **Listeners by the points that they asked for** | Sixteen levels at 0.4% of the budget have a noise of 570 listeners. Chosen. |

## Resends

At first every event added to the demand, so a resent refusal added again and changed that listener's later verdicts.

| Demand from | Outcome |
|---|---|
| All events, with every refused id remembered | Not built: it undoes the bounded state. |
| Counted events, each weighted by one over its chance | Not built: it stops when the points are gone, just where the next day needs it. |
| Counted events, and the tallies' sample of refusals, whose ids are remembered anyway | Too coarse. Past 2,000 refusals one sampled event stands for 1,024, and only 56% of listeners with a demand of 2,880 reached the level of 2,048. |
| **Both: weighted counted events for the thinned ones, and the sample for those that did not fit** | Chosen. It needs no new state, and an unsampled refusal now writes nothing. |

That left a second way for a resend to matter: the chance of being kept rises with the clock, so a thinned event could count on its second try.
Self-set caps now judge an event at its own time. That also stops a backlog from looking like a burst.

## Where to put the caps

| Points, per key | 120, 4 | 160, 4 | 220, 3 | 220, 5 | 220, 8 | 300, 8 |
|---|---|---|---|---|---|---|
| Albums: events refused | 45% | 36% | 27% | 28% | 29% | 21% |
| `estimate`, and its right share | 11.65 (72) | 11.64 (74) | 10.71 (72) | 11.53 (77) | 11.63 (79) | 11.19 (80) |
| `count` | 0.3 | 0.8 | 1.8 | 1.9 | 1.7 | 3.5 |

The optimum for `estimate` is flat, so the caps first aimed at its upper end, 15% of the demand. That left `count` at a fifth of a tuned DP-SQLP's
useful share. I thought that no caps could serve both, but with ten million listeners `count` rises far faster than `estimate` falls:

| Points, per key | 120, 4 | 170, 5 | 220, 5 | 280, 6 | 300, 6 | 380, 7 | 460, 8 |
|---|---|---|---|---|---|---|---|
| Playlists: events refused | 29% | 21% | 15% | 12% | | | |
| `estimate` (right share), `count` | 20.4 (76), 1.8 | 20.2 (80), 4.6 | 19.6 (81), 9.0 | 19.0 (83), 13.1 | | | |
| Albums: events refused | 45% | | | | 20% | 16% | 13% |
| `estimate` (right share), `count` | 14.0 (70), 0.5 | | | | 13.8 (79), 5.0 | 13.4 (80), 7.4 | 13.0 (82), 9.0 |

So the caps now rise until they refuse 5% of the demand. That costs `estimate` 4% and raises the listing threshold by a third or more. Heavy days
keep the old aim: past 1,000 points, more points also cost the ledgers' memory and their exact ids. A day under small caps understates its demand,
since repeats of refused plays look cheap, so the caps rise once more on the third day: playlists 210 then 250, albums 320 then 400.

I expected a small `per_key` to pay, since repeats are dear. It does not: what it refuses differs from key to key, and no ratio
corrects that. On Tidewell at 7,000 points, 8, 16 and 31 per key gave 15.1, 18.5 and 19.3. So it grows with the root of the points.

The first chooser moved to its aim from both sides. Where everyone had exactly 30 events, a level's width made it fall to 16
points, and pacing then refused 47% of a day that had been counted whole. Caps now fall only while they refuse next to nothing.

## Pacing

A listener is thinned when `demand × minutes left / (minutes so far + patience)` passes `far` times the points left.

| At 120 points: far, patience | Albums, two million | Tidewell | Tidewell's events counted at 20:00 |
|---|---|---|---|
| No pacing | 12.2 | 10.3 | 0.0% |
| 4, 120 minutes | 11.2 | 11.2 | 2.0% |
| 8, 360 minutes | 12.0 | 10.5 | 1.2% |

Pacing costs ordinary days something, because a running count wants its events early, and a listener who goes to sleep
leaves points unspent. It gains little useful share now that tallies follow a listener all day. What it buys is the evening:
its hits, and its hourly figures. A large `far` starved listeners with two to three times the points, who were caught with a
tenth of them left. `far` 2 with 900 minutes catches those in time, and costs albums 3.5% (12.07 to 11.65, one million).

With a constant silent spell in the pace, very heavy listeners faded: by 22:00 under one event an hour counted. The spell now shrinks
as the demand grows.

It is still front-loaded: over half of a heavy listener's first-day points go before it starts. A second, quicker trigger
(12 times, 30 minutes) raised Tidewell's evening counts by a third and its useful share from 8.07 to 8.41, but cost albums 1.4%. Less
patience at large caps was a wrong guess: at 5,400 points it took Tidewell from 16.5 to 14.2, and to 11.4 with an earlier start.

## When the plan waits

A plan is frozen at 23:00 from the release of 22:55. A test clock may jump over both, so the controller waits while releases
advance, and gives up after ten seconds without one. Days that were over before they had a plan are not waited for.

## A count's noise

| Weight of the tree's fine levels | 0.1 | 0.2 | 0.33 | 0.5 |
|---|---|---|---|---|
| RMS of a count, in single releases | | 4.93 | 4.27 | 3.92 |
| Albums, `estimate` | 11.79 | 11.65 | 11.48 | 11.28 |
| DP-SQLP's benchmark, keys listed | | 65,961 | 64,757 | |

Self-set caps take 0.325. Fixed caps keep 0.2, since other points and shares did not win back both the keys and the errors
on DP-SQLP's benchmark. The steadier count made large keys' estimates swing a little more than their counts. A tighter prior for a
group's pace mended that at no cost (9.49 before and after, six regions).

## The baseline's search was too narrow

With at most 4 events a key, as sufficed on the former generator, tuned DP-SQLP had 5.1% on the albums day, and we had 2.75 times
that. Its best setting was at the search's edge. It now goes up to 16.

## A projection flatters frozen counts

`plan` draws each key towards its group, so it cannot see that keys are capped differently. It gave the full-rate day 53% under
fixed default caps and 49% with pacing. I tuned on whole days for that reason. On 25,000 listeners at epsilon 20 it overstated the full-rate day by 7 to 12%, and
Tidewell's by 27 to 86%. So the benchmark now simulates some regions' listeners, and keeps only the totals of a sample of keys. Multiplying their counts for the
larger regions errs the other way.

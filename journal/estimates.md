# Estimates, and the default caps

## The problem

Noise grows as the square root of the points, and counts fall short of the raw counts by whatever the caps refuse. With
counts alone the useful share peaked at 192 points, at 1.58 times tuned DP-SQLP. The target was 2. On the realistic day
the share grows about as the 0.45th power of signal over noise, so the gap needed the noise cut by 1.7.

All figures are useful shares on the realistic day with 10 million listeners, seed 1, epsilon 2. Tuned DP-SQLP has 5.69%.

## What was built

**Rescaling.** Two reserved keys count a sample of the counted and of the refused events, over everyone and by region.
Their ratio scales each count up. Caps can then be far smaller.

| Points, per key | Refused | `count` | `estimate` |
|---|---|---|---|
| 16, 2 | 74% | 0.06% | 12.10% |
| 32, 2 | 56% | 0.32% | 12.83% |
| 64, 2 | 34% | 1.75% | 12.58% |
| 96, 4 | 23% | 4.38% | 12.01% |
| **120, 4** | 18% | 6.57% | 11.61% |
| 144, 4 | 14% | 7.96% | 11.22% |
| 192, 4 | 10% | 8.78% | 10.53% |
| 192, 5, no estimates | 9% | 9.02% | |

**Anchors.** At every 32nd minute the tree's five finest levels add no noise. The estimate carries that value forward at
the region's pace, and yields to the present value when the two are over three standard deviations apart. That lets the
fine levels give up budget. Together these raise 10.11% to 11.44% at 120 points ([noise-shape.md](noise-shape.md)).
Carrying forward by the clock, with no tallies, kept half to three quarters of the anchors' gain.

| Choice | Result |
|---|---|
| Share of the budget 0.3%, 1%, 3% | 11.61%, 11.61%, 11.56%. 1% leaves room for smaller audiences. |
| One ratio over everyone, or one per region | 11.56% or 11.61% at 120 points; 12.09% or 12.67% at 32. Regions differ only in time zone in the generator, so real ones should gain more. |
| Tally one event in 16, not all | Not compared. Sampling error is far below the tallies' noise, a 6-bit counter bounds a listener, and the ledger does a sixteenth of the work. |
| Clamp estimates at zero | Dropped: sums over many small keys would be biased upward. |

Tallies are ordinary keys, so counters, history, repair and digests needed no change. The price is that a refused event
can change a ledger's state, so a leader cannot refuse capped events without logging them.

## The default

32 points is best for estimates, but makes `count` less than half the raw count, and `count` is the figure with an interval.
120 is the round figure at which estimates pass twice the baseline while counts alone still beat it. It is a compromise
that the target shaped: a reader of `count` alone is a quarter worse off than with 192 points.

A file that sets `caps.points` gets no estimates and the n² rule unless it asks. Its noise and verdicts are then those of
the plain design, which can be checked by hand.

## Proof obligations

Tallies are bounded per listener whatever is resent, are part of the one Gaussian mechanism, and are never listed
([privacy.md](../docs/privacy.md), step 3). The estimator reads published values only. With `lookups = "listed"` it
must not need an anchor from before the key was listed, and falls back to rescaling alone.

## Wrong guesses and weak points

- I expected rescaling to halve the noise. It gains a factor of about 1.7, because smaller caps also shrink the signal.
- The first default, 144 points, gave 2.03 times the baseline on seed 1 and 1.94 on seed 2. I took that for chance. In fact
  the generator's catalogue had changed between the runs. I tuned again on seed 1, having seen that seed 2 figure, so
  seed 3 is the cleaner check: 2.04, against 2.03 for seed 2. The casual day stays under 2, at 1.88.
- The idea helps the baseline too. Given exact ratios for free, tuned DP-SQLP reaches 1.60 times itself, and hushcount
  leads that by only 1.27 at the defaults and 1.40 at 32 points.
- The generator flatters estimates: heavy and light listeners have nearly the same taste. No real data was tried.

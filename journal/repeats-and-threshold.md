# The price of a repeat, and the listing threshold

Figures are useful shares on the realistic day with 10 million listeners.

## Repeats

n events on a key have norm n only if they fall in one minute. Hours apart, their columns in the tree are nearly
orthogonal, so n² points overcharges. A listener's favourites come back all day, and paid that price.

| Rule | State for each listener and key | Result without estimates, seed 2 |
|---|---|---|
| n² | A count | 8.71%, at 224 points |
| **Spaced**: each earlier event overlaps as much as the latest one could | 5 bits of count and 11 of minute | 9.16%, at 192 points |
| The exact norm | Every minute played | Not built: it does not fit 16 bits |

The gain is 5%. With estimates it is 1 to 2%, because they already make up for refused events. I had expected more.
Replays within minutes stay at nearly full price, and `per_key` refuses the longest runs under either rule.

Under the spaced rule a verdict depends on where minutes fall in the tree, which nobody can work out by hand. So it is not the
default for a file that sets both `points` and `per_key`.

The obligation is that the charges never fall below the true squared norm, also when minutes come out of order (an early
event counts in a future minute) and when two keys share a fingerprint. `CapRuleTest` checks random listeners against the
norm computed from its definition. Out-of-order minutes are also why the hourly cap keeps two hours: with one, an early
event would have reset the count of the hour still running.

## The threshold

Listing at 11 standard deviations is the largest loss left. These runs had 32 points, exact rescaling, seed 1 and an
earlier catalogue, so compare them only with each other.

| z | Useful share | |
|---|---|---|
| 11.0 | 9.66% | Any key may be looked up |
| 10.6 | 9.78% | About the best that a tighter bound over minutes could give |
| 8.0 | 10.56% | Only listed keys may be looked up |
| 0 | 13.38% | No privacy in listing |

z²/2 is about ln(keys) + ln(minutes) + ln(1/delta) = 33 + 7 + 23. Only the 7 can be argued down. With estimates nearly
all keys are listed at one of 45 anchor minutes, so those get 90% of listing's delta: z is 10.68 there. It is still a union
bound, so the proof is unchanged.

Rejected on paper:

- **Truncating the noise**, so that no small key can ever cross. An analyst would hunt for keys whose noise is near the
  edge, which are about as easy to find as keys beyond it.
- **A secret, noisy floor.** Hiding one listener's plays on even a few hunted keys takes noise of about σ, and then a floor
  of about 6σ.
- **Half of delta for listing.** z falls by 1.5% and the multiplier rises by about as much.

## The floor

The floor is one scale, about 32 events at the defaults. At 128 points, a quarter of that gains 1.1%, half gains 0.8% and
double loses 1.5%. Every key above the floor costs the counters noise all day, so the small gain was left.

## The benchmark

Whole days are simulated listener by listener, with up to 28 boundings at once, and then sorted by key. Large keys are all
followed and one small key in 64 stands for the rest, which keeps sums unbiased in 7 GB. The baseline written from DP-SQLP's
description lands within 9% of the paper's four figures, which is the check that it is fair.

Bug found: the sketch that tells large keys from small was sized by listeners. With 3,240 events each, every cell filled,
every key looked large, and the table of keys overflowed. It is now sized by events.

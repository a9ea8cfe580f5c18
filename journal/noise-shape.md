# The noise: tree or square root

## The problem

In multiples of one Gaussian release, the RMS error over 1,440 minutes is 37.95 for fresh noise, 7.46 for the plain tree,
5.68 for Honaker's estimator, 3.70 for the Haar tree with level shares and 3.22 for BLT. No factorization goes below 3.02.
BLT looked like 13% less noise, at the price of up to 1,440 draws for a look-up in place of 12.

## Options

Useful share on the realistic day (10 million listeners, seed 1), from `experiments/noise-shapes`. Repeats are charged
their overlap under each noise. Ratios and growth are exact, so only the noise differs.

| Noise | RMS | `count`, 192 points | Rescaled, 120 points | Rescaled from an anchor, 120 points |
|---|---|---|---|---|
| **Haar** (without estimates) | 3.70 | 9.04% | 10.11% | 10.47% |
| BLT | 3.22 | 9.03% | 10.12% | 10.21% |
| Square root over hours, Haar within them | 3.53 | 9.06% | 10.14% | 10.51% |
| Haar, fine levels × 0.5 | 3.92 | 9.18% | 10.31% | 11.03% |
| **Haar, fine levels × 0.2** (with estimates) | 4.93 | 8.79% | 9.92% | 11.44% |
| The same, anchors every 64 minutes | 4.97 | 8.83% | 9.96% | 11.69% |
| The same, 1,440 minutes stretched over all leaves | 5.14 | 8.65% | 9.77% | 11.42% |
| Square root over hours, fine levels × 0.2 | 4.74 | 8.95% | 10.10% | 11.76% |

## The choice

The Haar tree stays. BLT gains nothing, which I had not expected. A key needs to cross the threshold only once, and the
tree's noise is uneven: over every 64th minute its RMS is 2.80, well under BLT's. So RMS was the wrong measure. Moving
budget from the fine levels to the coarse ones makes it more uneven still, and wins although RMS gets worse.

Hourly square roots gain 3% more, but need a second kind of noise, its own overlap rule, and up to 30 draws. Anchors every
64 minutes gain 2%, but the day's last minute, whose total matters most, would not be one. Changing any one coarse level's
share by 30% moved the result by under 0.3%.

The proof holds for any shares that add up to 1. They are stored in the day's plan.

## Deriving it

The starting design XORed a node number into a 128-bit HMAC tag and encrypted that under one AES key. With the 2⁴⁸
look-ups that listing allows for, two keys share a block with a chance of about 2⁻²², far above delta, and AES under one key
can be told from a random function after 2⁵⁹ blocks with advantage 2⁻¹¹. Now the whole HMAC is the key's own AES-256 key,
and both terms fall below 2⁻⁵⁹.

That costs a key schedule for each call, and leaves no tag worth caching. So counters cache something better: the least
count at which a key could be listed in a window of minutes. On one core of a heavily loaded machine, one value took
1.4 µs at best, a window of 64 minutes 3.8 µs, and a whole day 47 µs. The starting design's 210 ns was faster for one value.

## The sampler's reserve

The arithmetic's error moves each key's probabilities by a small factor. Adding those factors up over a listener's keys
makes the reserve grow as points^1.5, and refused anything above about 100,000 points at epsilon 2. The factors are
independent coins, so Hoeffding's inequality applies ([privacy.md](../docs/internals/privacy.md), step 6). The reserve is now 0.0003
at the defaults and 0.14 at a million points, before a headroom of 1.5.

Honest noise at epsilon 1e7 and a million points has a standard deviation of 0.8, which would break the promise that test
clusters count exactly. From 1e7 on the scale is therefore held to 0.001. The ordinary code still runs, and only a test
cluster accepts that epsilon.

# Forecasting a large day from a small sample

A whole simulated day of 40 million listeners takes minutes, and the full-rate day has 130 billion events. `plan` should
try two dozen sets of caps in seconds, so it has about 6 million events: 1 listener in 333, or 1 in 21,600 at full rate.

## Why not multiply

The simulation could already multiply each count by the sampling factor. At full rate a key that one sampled listener
played once would then have 21,600 events, far above any threshold, so every key would be listed. And a key with ten sampled
events of which two were capped would look 20% off, where the real key is close to its region's share. This was reasoned,
not measured, and two corrections were built from the start:

- **Size.** Seen from one of its events, a key has that listener's events plus the factor times the other sampled
  listeners'. A key that only one sampled listener played stays tiny.
- **Course.** A sampled series varies by chance √factor times as much as the real one. It is mixed with its group's
  series, with its own weight at 1/√factor. Keys with over about 1,000 counted events in the sample keep more of their own
  course, so that hits still show. The tallies behind `estimate` are treated alike.

With a factor of 1 both do nothing. [docs/guides/plan.md](../docs/reference/plan.md#how-close-it-is) compares the result with whole days:
`estimate`'s useful share is within a point. That of `count` was 5.7% against 6.6% at 10 million listeners. The whole days
are of another seed. The full-rate day cannot be checked like this.

What no correction gives back is keys that the sample never saw. With 1 listener in 2,200, three different caps all listed
"100,000" keys, against a true 144,000. `plan` now says when its sample is too coarse, and `--sample` raises it.

## The search

Points are tried coarsely, then the other caps, then points again. The first version changed `per_key` only at the best
points so far, and stopped at 6,400 points and 6 per key on the full-rate day, with useful shares of 47.7% (`estimate`) and
14.7% (`count`). More repeats only pay with more points. Trying both together found 16,000 and 20: 46.3% and 36.5%.

An hourly cap was expected to win at full rate, as it saves points for the evening. It lost: enough points keep the
evening moving anyway. It stays among the candidates.

The score is the mean of the two useful shares. `estimate` alone would choose 50 points on the realistic day, refuse 44% of
the events and leave `count`, the only figure with an interval, useful for 1.5%. By the mean, about 200 points and 6 per key
beat the defaults there (20.6% and 17.2%, against 22.1% and 10.7%). The defaults lean towards `estimate`.

The first run took 67 to 85 CPU-seconds. Each thread was summing everyone's tallies again for every group. With that done
once and fewer candidates it takes about 35. Figures are from a shared machine.

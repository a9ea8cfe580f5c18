# Listing by the chance that a row is right

A numerical model had promised that a filter over the day's anchors, with listing by posterior for a catalogue's keys, would raise a later day's useful share by 8.5% of itself, with three in four listed rows within 10%.
This entry finds out where that gain comes from. [accuracy.md](../docs/internals/accuracy.md#known-keys) says what the product does.

Unless they say otherwise, the figures are useful shares in % of a second day, with 4 million listeners, seed 1 and unpaced caps. Each rule is moved until 75% of its rows are right.

## The rule hardly matters

| Rule for yesterday's keys | `albums` | `playlists` | `fans` |
|---|---|---|---|
| None, with the right share in brackets | 8.39 (84) | 12.21 (84) | 13.19 (76) |
| The [earlier thresholds](known-keys.md), unmoved | 9.06 (80) | 13.08 (81) | 14.05 (74) |
| The same, moved | 9.50 | 13.98 | 13.70 |
| **A ladder that falls by 2 for each doubling of yesterday's count** | 9.60 | 14.07 | 13.79 |
| The posterior at each test | 9.64 | 14.11 | 13.83 |
| The same, with every other key known too, as from a complete catalogue | 9.56 | 14.01 | 13.79 |
| A bound: the true count in place of the posterior | 9.72 | 14.16 | 13.82 |
| That bound with every key known | 9.70 | 14.32 | 13.64 |

The posterior takes a key to run as its region did yesterday, within a quarter, and weighs that against its count. It lists once the row's chance to be right, times what a right row earns, pays for a wrong one.
[Posterior.java](../experiments/known-keys/Posterior.java) has it. The table came from a draft of that program, which sampled the keys.

I had expected it to win clearly, since a threshold selects for noise. But even the truth gains under 2% over the ladder. A key passes 8 standard deviations within an hour or two of when it should, and is listed for half a day.
The posterior would need 45 thresholds for each key in the day's file, for 0.04 of a point. So the product keeps one threshold for each key.

**A complete catalogue adds nothing at an equal right share,** as before. Its keys are the smallest, and their rows spend the right share that larger keys use better. So each set of known keys stays bounded, and every key in it is tested, played or not.

## The height matters

The model's gain is the right share that the filter frees, spent on lower thresholds: 0.14 to 0.4 of a point for each point. How much there is to spend depends on the day, since keys differ in what the caps take from them. The more is refused, the more they differ.
`ListingLadder` therefore solves for the height at which a listed row is right with a chance of 75%. It takes Zipf's law for the keys' sizes, the noise, and a spread of 0.36 times the refused share that yesterday's tallies show. That one number was fitted on `albums`.
Yesterday's share says little about a day with other caps, so such a day keeps a fixed height. So do rollups and days with preferred keys, for which nothing was fitted.

[Results](results-of-4.0.0.md#known-keys-and-prices) has the held-out figures. **With that alone, `fans` did not keep its 75%.** Its large keys are off by 4.6% where those of `playlists` are off by 2.9%, at refused shares of 16% and 13%.
Fitted on `fans`, the ladder would gain nothing on the other two. So the spread now grows with the square of the refused share beyond 13%. That is a fit to two shapes, and no law.

| Second day, 10 million listeners | A spread in proportion | With the square |
|---|---|---|
| `playlists`, seed 2 | 24.8 (79) | 24.8 (79) |
| `fans`, on seeds 1 and 3, whose first days have 20.7 and 20.0 | 24.7 (73) | 22.8 (76) |

So the right rows cost `fans` over a point. The last column also has [the look-ups that pass over listed keys](heavy-days.md).

## The filter is near its limit

| Estimator, under the ladder | `albums` |
|---|---|
| Version 3, under the earlier thresholds, moved | 9.07 |
| Version 4 without its fit to all anchors | 8.98 |
| With it, for keys from 7 standard deviations on | 9.60 |
| **From 4.5 on** | 9.70 |
| Without its allowance for a change of pace, which is deleted | 9.71 |

The best linear filter was computed for the four largest regions, with a Gaussian process for each key's course and each span's exact ratio. With both given the exact ratio of the whole, it had these shares of `fans`' rows within 10%, before the change to 4.5:

| Count, in standard deviations | 6 to 11 | 11 to 25 | 25 to 60 | More |
|---|---|---|---|---|
| Version 4 | 52.6 | 75.8 | 91.4 | 98.6 |
| The best linear filter | 54.6 | 75.9 | 91.8 | 98.8 |

So it was not built. What is left is the noise of the tree's top levels, which looks like a steady key, and the caps' bias.

**Version 4 is not simpler than version 3,** as had been hoped: it has about 1,600 lines to 950. The filter is 200 of them. The rest reads noisy tallies and bounds what they may hide, which the model took as exact.

**A read costs more.** At 23:50, a row's noise at the earlier minutes takes 5.8 µs of processor time where version 3 takes 2.1 to 2.6, and its estimate 1.2 µs against 0.25. Each region of a read adds 0.2 ms against 0.02.
Those are from one thread of a busy machine, and leave out reading the counts.

**Shrinking estimates towards Zipf's law was left out.** More small keys are carried up by noise than large ones down, so taking 2σ²/count off each value gave 14.26 on `fans`, 14.18 on `playlists` and 9.68 on `albums`.
But a key that an analyst names was not selected for its noise, and a sum of such keys would be up to 3% too low.

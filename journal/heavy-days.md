# The useful share of a heavy day

## The problem

`tidewell` reads 34.2% on its first day and 38.9% on its third, against aims of 38% and 44%. The benchmark multiplies a sample by up to 20, which errs low by an unknown amount.
So [the experiment](../experiments/heavy-days) takes one region of seed 1 with 2 billion events, and multiplies by only 2. That region is smaller than the usual event's, so its shares are lower than the whole day's.

## What was tried

Each row is one run, in %. *Listed* is the useful share if every listed row were right.

| Day | Useful share (right share) | Listed | `count` | Refused |
|---|---|---|---|---|
| **First, rising to 24,000 points** | 25.2 (84) | 27.3 | 11.9 | 22 |
| Rising to 12,000 | 25.8 (78) | 29.7 | 8.1 | 33 |
| Later: 16,000 points before prices | 29.2 (78) | 34.4 | 12.2 | 27 |
| **With look-ups that pass over listed keys;** each row below changes only this one | 29.8 (75) | 35.7 | 11.9 | 28 |
| The third priced day in a row | 29.8 (74) | 35.7 | 11.9 | 28 |
| A mean price of up to 1.6, not 1.3 | 29.3 (74) | 36.7 | 11.5 | 29 |
| The known keys' ladder at a height of 8 | 30.1 (73) | 36.7 | 11.8 | 28 |
| 11,000 points and 60 per key | 29.6 (70) | 37.4 | 9.9 | 34 |

## What the error is made of

Of a later day's events, 64% are on keys that are not listed, and 6% on listed rows that are over 10% off. Every way of listing more bought mostly wrong rows: fewer points make keys differ more in what they lose, and higher prices add noise to all other keys.
No row gains more than 0.6 of a point, and the later day is already at three right rows in four. I had expected fewer points to win by about two, once the sample's chance was out of the way.

## The choice

A controller looks up 262,144 of the day before's keys, to give prices to those that were a little too small to be listed. It took the largest crossings of tracks and regions, which on a heavy day are mostly listed already.
It now passes over those, and the table of prices grows from 1.7 to 2.3 MB. Ordinary days are unchanged: `playlists` has 24.8% and `albums` 17.1%, as before.

A first day's lower rise was not taken. It gains 0.6, and costs `count` a third of its useful share.

## What is left

- Both aims are still missed. A run of the whole day with twice the sample was stopped unfinished after more than a CPU-hour, so how much of the gap is the benchmark's is not known.
  A tenth of the day on real machines, which multiplies nothing, read [38.9% and 40.0%](results-of-4.0.0.md#a-tenth-of-tidewells-day) under other settings.
- A tree of another shape for each size of key was not built. It needs a new sampler and proof.

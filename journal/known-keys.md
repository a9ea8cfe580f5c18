# Known keys, and the catalogue

Listing at 11 standard deviations was the largest loss left ([repeats-and-threshold.md](repeats-and-threshold.md)). A name that is public
needs no such threshold. The aim was more useful share with three in four rows still within 10%, and new hits listed sooner.

## Thresholds

Useful share (right share) of a second day, with 10 million listeners on seed 1, from [experiments/known-keys](../experiments/known-keys). A *large* key had
45 noise scales the day before. The prior is described below.

| Thresholds, in standard deviations | Playlists | With a prior | Albums | With a prior |
|---|---|---|---|---|
| No known keys | 19.8 (81) | 20.1 (85) | 13.7 (80) | 13.8 (82) |
| Large keys at 5.5 | 21.3 (75) | 21.8 (80) | 14.8 (74) | 15.0 (77) |
| And the other listed ones at 7.5 | 22.0 (72) | 22.7 (77) | 15.3 (70) | 15.6 (74) |
| And listed tracks in listed regions at 8.5 | 22.2 (71) | 22.9 (76) | 15.4 (69) | 15.7 (73) |
| And every other key at 8.5, as with a complete catalogue | 22.3 (70) | 23.0 (75) | 15.5 (68) | 15.8 (72) |
| Every key at 6.5 | 22.8 (64) | 23.5 (69) | 15.8 (62) | 16.2 (66) |

**Privacy is not what limits the threshold. The right share is.** I had expected to list at about 5, where false rows end. But a row at 5 deviations
has 20% of noise. What pays is to list early a key that will grow: its wrong rows last an hour, and early rows weigh most in the useful share.

My first choice, the fourth row, failed the 75%. Two other shapes, on the playlists day:

| | |
|---|---|
| 10 at 20 scales, and less by 1, 1.5 or 2.5 for each doubling | 21.2 (76), 21.5 (75), 21.9 (73) |
| 5.5 at midnight for all listed keys, rising by 6 in 500, 900 or 1,500 minutes | 20.4 (80), 21.0 (77), 21.6 (74) |

All three lie on one curve. I took the first, from 30 scales on so that the albums day keeps its 75% too. It is one number for each key, so the rule is data in the day's
file, and a later release can change it without a new version.

**A complete catalogue adds nothing at an equal right share**, and testing 1.8 million tracks in 180 regions would take 15 billion noise values a day in each copy. So each set is
bounded, and of a large catalogue only new releases are tested.

## New hits

Median minutes from a hit's first play to its listing in the largest region, over the playlists day's twelve, on seed 1: 149 with the usual rule. At the minutes that end a
span of 32 it is 78 at 2 deviations, 101 at 4, and 111 at 5. Testing every minute gives 59, 94 and 97, but 32 times the tests need a threshold higher by 0.7, and cost 32 times as much. So
**45 minutes is out of reach at this budget**: a threshold of 2 would list most unplayed releases. A hit's first hour has too few plays.

## Yesterday as a prior for estimates

The experiment pulls a key's count at each anchor towards its share of its region the day before, with a spread of 10% at the day's end, unless the two are 3 deviations apart. It buys 2 to 5 points of
right share, which is worth 3 to 7% of useful share. It was left out:

- It works on the keys near the threshold, by damping every change of under 30% by up to a half. That is the change that analysts look for.
- The error is the same for all of an artist's tracks, so it adds up in sums, where noise averages out.
- A published estimate must never change, so every retained day would need its priors for ever, in backups too.

## Where the test runs

| | For | Against |
|---|---|---|
| On reading, from published values | No change to the counters' state | Every look-up needs 45 earlier values for `listed`, and every old day its set |
| **In the counters, at the minute's end** | Digests, archives and all reads stay as they are. A closed day needs no file. | A copy needs the file before 00:31 |
| From each shard's own listings of yesterday | No file | No other region's tracks, no catalogue, and a lost day would stall the next |

A key's bar is its threshold less its noise, and needs no count. So a thirty-first of the bars is derived in each minute, and the minute's end compares integers. With a million known keys in one
shard of the audit's pipeline, that took 36 to 53 ms of processor time in an ordinary minute and 5 to 8 ms in a minute of tests. A cluster's shards share that.

## Where the files live

The controller's log would have made the catalogue part of each of its snapshots, which are taken at every change of the schedule, and put its entries in front of releases.
A file that never changes needs no consensus: the view names its hash once a majority has synced it. Every node keeps a copy, since every node answers reads and filters its own shards' rows.

The catalogue is rows, and one sorted index of hashes for each column, mapped from the disk. A map on the heap would take about a gigabyte for five million tracks.

## Traps

- With `lookups = "listed"`, the usual threshold counts only the target's own keys as the adversary's tries. Known keys would add theirs. Exempting them from the usual rule
  would make a sudden hit wait up to 31 minutes. So that mode has none.
- `replay` took any listing as a sign of events, and a stray event decides whether an empty day is run at all. One false row would have shown it.
- A jump of the test clock skips days without waiting for their releases. That is sound only for a day that had no known keys, since noise alone can list one.

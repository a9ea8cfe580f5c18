# A233: an artist whose fans play her album lay far above her interval

**Found by** a model that tested the estimates of 4.0.0. Twenty artists each had 500 fans who played a 16-track album twice, under a rollup with `per_key = 12`.
One read 6,931 (5,220 to 10,515) for 16,000, and all twenty intervals missed.

**Cause.** The estimator allowed for a key's own lost repeats only as its count neared what most of the audience could add. That suits a track, which a listener must
repeat to reach the cap. An artist's cap is reached by one ordinary pass through an album, however few fans she has.

**Fix.** Version 5 of the estimator lets the upper end of every key by artist, album or label allow for 40 events from each of its listeners, as far as the group's
measured refusals leave room (`AlbumListening`). A daily rollup has no tallies, and gets the whole allowance. Noise, tallies and values are as in version 4. Days get it only once level 5 is current, and earlier days keep their intervals.

| Option | Why not |
|---|---|
| Widen only when the tally of filled keys shows fans | That tally is over everyone, and one artist's fans are lost in its noise. |
| Mark all such keys saturated | It would take the value from nearly every artist, though it is right for most. |
| Publish for each key how many listeners filled it | This alone would tell fans from passers-by, but it costs budget and changes the mechanism. It is the way to narrow intervals. |

**Check and cost.** `DayOfAlbums` runs 100,000 listeners through the real caps and noise, with albums of 8 to 20 tracks. The 40 was fixed before it was written,
but no fan in it goes far past that. These are seeds 101 to 105, which no test uses.

| Rollup by artist | Version | Day's totals above the interval, of 100 | Last six hours, of 100 | Saturated | An ordinary artist's upper end, over her estimate |
|---|---|---|---|---|---|
| `points = 400`, `per_key = 12` | 4 | 82 | 34 | 0 | 1.5 |
| | 5 | 0 | 0 | 0 | 3.7 |
| The main key's caps | 4 | 100 | 96 | 0 | 1.3 |
| | 5 | 0 | 0 | 0 | 10.3 |

No key's value changes or is withheld, so the useful share is the same. But under a low `per_key` most artists' figures are now `rough`, and only a change of several times counts as a movement.
A `per_key` of 40 or more has no such cost.

**Not covered.** Listeners who average over 40 events on a key. A rollup with `per_key = 1`, whose count of listeners is its answer. Fields with other names than the catalogue's.

**Labels' 92.9%** is [A14](A14.md). Two more replays gave 116 of 126 and 112 of 124. The benchmark's simulation of seeds 7 to 10 had 460 of 496 labels inside, and many of the rest had lost about 6,500 events whatever their size, as to one bot.
With the same table and no bots, 484 of 493 were inside. A count must hardly depend on one listener, so nothing shows which labels a bot loops.

**Tests.** `AlbumListeningTest`, which also shows version 4 missing on the same day, `DailyEstimatorTest`, and `UpgradeTest.settingsNameNoEstimatorThatRelease4LacksUntilItIsShutOut`.

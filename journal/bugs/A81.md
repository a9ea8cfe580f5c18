# A81: if all of a region's listeners play within an hour or two, its timed keys can be far off

**Found by** a model that tested the fixes of [A75](A75.md) to [A77](A77.md), and had not written them. It is older than those.

**How it showed.** All listeners came within 56 minutes. A key of eight of those read 6,240 (5,261 to 7,366) for 12,897, and others were up to five times too low.

**Cause.** The tallies are read at about every eighth of the day so far. Events between two of those minutes are taken for one burst, in which all keys have the same ratio.

**Fix.** New days use [version 4 of the estimator](../span-estimator.md), which reads the tallies at every anchor. Days that version 3 published keep their figures.

**Within one span,** version 4 still missed. Version 5 widens the interval by how far the ratio may run within a span, which depends on that span's part of the day so far (`Bursts`). No value changes, and none is withheld.
These are the misses of a key of four minutes, on 20 simulated days of a million listeners. Those of version 5 are of draws that its one constant was not chosen on.

| All play within | Events each | First minutes: version 4; 5 | Last minutes | A steady key's interval, over its raw count |
|---|---|---|---|---|
| One span | 60 | 100%; 0% | 100%; 0% | 0.17; 0.80 |
| | 400 | 100%; 0% | 100%; 0% | 0.47; 13 |
| | 900 | 100%; 0% | 100%; 8% | 0.56; 33 |
| Three spans | 200 | 100%; 3% | 1%; 0% | 0.36; 0.71 |

With 900 events each in half an hour, the worst key still missed in 24%. Listeners who run out together make it worse: see [A573](A573.md). With half the constant, the last minutes missed in most readings.
On steady days of 92 and 400 events the usual widths are unchanged. With 2,016, that of a key of one morning hour grew from 0.70 to 0.91.

**Tests.** `EstimateErrorsTest.soTheyDoWhereAllPlayedWithinTwoHours`, which fails under version 3, and the test after it.

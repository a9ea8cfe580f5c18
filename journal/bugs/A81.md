# A81: if all of a region's listeners play within an hour or two, its timed keys can be far off

**Found by** a model that tested the fixes of [A75](A75.md) to [A77](A77.md), and had not written them. It is older than those.

**How it showed.** All listeners came within 56 minutes. A key of eight of those read 6,240 (5,261 to 7,366) for 12,897, and others were up to five times too low.

**Cause.** The tallies are read at about every eighth of the day so far. Events between two of those minutes are taken for one burst, in which all keys have the same ratio.

**Fix.** New days use [version 4 of the estimator](../span-estimator.md), which reads the tallies at every anchor. Listening that lies within one span is a stated limit. Days that version 3 published keep their figures.

**Test.** `EstimateErrorsTest.soTheyDoWhereAllPlayedWithinTwoHours`, which fails under version 3.

# A81: if all of a region's listeners play within an hour or two, its timed keys can be far off

**Found by** a model that tested the fixes of [A75](A75.md) to [A77](A77.md), and had not written them. It is older than those.

**How it showed.** All listeners came within 56 minutes. A key of eight of those read 6,240 (5,261 to 7,366) for 12,897, and others were up to five times too low.

**Cause.** The tallies are read at about every eighth of the day so far. Events between two of those minutes are taken for one burst, in which all keys have the same ratio.

**Not fixed.** Widening every burst was tried for [A63](A63.md), and made right estimates null where a day's events come in one minute.
Telling the two apart needs the tallies at many more minutes for each region, and reads over many regions are slow already ([R55](R55.md)). That was not tried.

**Test.** `EstimateErrorsTest.soTheyDoWhereAllPlayedWithinTwoHours` is expected to fail.

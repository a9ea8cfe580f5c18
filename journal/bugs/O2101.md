# O2101, A2713: traffic that began in the evening cut the next day's points to the floor

**Found by** two model testers of 6.0.0.

**How it showed.** A cluster was made one day, and its producers were connected on a later evening. The next day had 48 points, which refused half of its events and could not rise.

**Cause.** A day was whole if the *cluster* had run since the morning. And 6.0.0 let a first guess fall freely after a whole day.

**Fix.** Points fall by at most half again. While the caps are still a guess, a day is whole only if its published number of listeners at 06:23 is at least 2% of that at 22:55. Otherwise the points stay, and may still rise.

**Cost.** A light audience needs a day more to reach its points.

**Tests.** `CapPlannerTest.aGuessFallsOnlyAfterADayWhoseTrafficHadBegunInTheMorning`. `CapChooserTest` demanded the free fall, and now demands half.

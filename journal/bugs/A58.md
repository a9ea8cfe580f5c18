# A58: with one slow clock, verdicts were filed under yesterday

**Found by** a model that tried to break the fixes of [A12](A12.md) and [A53](A53.md), and had not written them.

**How it showed.** One clock was a day slow, a second node was dead, and the other two were killed and restarted in turn. Two of 12 counted events were filed under yesterday, and one crash was named on neither day.

**Cause.** With two clocks that disagree, the totals took the earlier. A crash's range of days then ran backwards, and was empty.

**Fix.** The time is the end of the newest release, kept between the two clocks. Taking the later clock would only move the mistake to a fast one. A range that runs backwards names the days between its ends.

**What is left.** If such a stall lasts past midnight, verdicts stay under the day before, where the cluster's own time stands too.

**Cost.** None.

**Tests.** `VerdictTotalsTest.theReleasesDecideBetweenARightClockAndAWrongOne` and `VerdictLossesTest.aCrashIsNamedAlthoughTheClockWentBack`.

# A78: where listeners played in one afternoon shift or in two shifts, timed keys missed their intervals

**The fix below was withdrawn,** since it changed version 3 of the estimator, under which days have been published.

**Found by** a model that tested the analysts' reads, and had not written them.

| How it showed, with `replay` | Cause | Fix |
|---|---|---|
| With listeners from 15:30 to 20:30, all six keys of one hour missed at 23:59: 12,661 (11,510 to 14,301) for 23,646. | [A74](A74.md)'s fix had no landmark between five and seven eighths of the day, so those hours passed for one burst. | It has one at six eighths. |
| With listeners until 02:00 and from 22:00, a key of the last hour read 11,803 (10,241 to 14,562) for 19,437. | Both halves had events, so their ratios were trusted, but the ratio rises steeply within each shift. | `ListeningHours.hasPause` looks for an empty part between others. A key that leans to one half may then lie at either end of its shift. |

**Cost.** The tallies are read at one more minute. With shifts from 07:00 and 17:00, a key of 18:00 is shown in 62 simulated readings. It was shown in 473, of which 228 missed. Steady keys are shown as before.

**Left.** [A81](A81.md).

**Tests.** `EstimateErrorsTest`: `timedKeysStayInTheirIntervalsAtTheEndOfADayWithOneAfternoonShift`, which fails without the fix, and `soTheyDoWhereListenersPlayInTwoShifts`, both of whose cases do by their counts of misses.

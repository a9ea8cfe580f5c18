# A78: where listeners played in one afternoon shift or in two shifts, timed keys missed their intervals

**Found by** a model that tested the analysts' reads, and had not written them.

**How it showed.** With listeners from 15:30 to 20:30, all six keys of one hour missed at 23:59: 12,661 (11,510 to 14,301) for 23,646. With listeners until 02:00 and from 22:00, a key of the last hour read 11,803 (10,241 to 14,562) for 19,437.

**Cause.** The ratio rises steeply within each shift, which the halves of the day do not show.

**Fix.** New days use [version 4 of the estimator](../span-estimator.md), which scales each span by its own refused share, whatever the shifts. Days that version 3 published keep their figures.

**Test.** `EstimateErrorsTest.timedKeysStayInTheirIntervalsAtTheEndOfADayWithOneAfternoonShift` and `soTheyDoWhereListenersPlayInTwoShifts`, which fails under version 3.

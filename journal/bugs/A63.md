# A63: on a day that began late, timed keys miss their intervals

**Found by** a model that tested the fixes of [A41](A41.md) and [A42](A42.md), and had not written them. It showed before those too.

**How it showed.** A cluster was created at 13:00. A key of the last three hours lay above its interval in 9 of 9 readings: 10,010 (9,057 to 11,339) for 14,722. A key of the first hour lay below in half. Steady keys held.

**Cause,** from reading the code. `Estimator.halfway` counts from midnight, so the earlier half is empty, and `Rhythm` then takes every key for steady.

No fix has been tried. The halves should count from the day's first minute, which the counters would have to be told.

**Fix.** New days use [version 4 of the estimator](../span-estimator.md), which has no halves, so it does not matter when a day began. Days that version 3 published keep their figures.

**Test.** `EstimateErrorsTest.timedKeysStayInTheirIntervalsOnADayThatBeganLate`, which fails under version 3.

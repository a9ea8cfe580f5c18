# A72: where listeners stop early, timed keys missed their intervals

**Found by** a model that tried to break the fix of [A63](A63.md), and had not written it. That entry had suspected it.

**How it showed.** In a `replay` of four hours of events, a key of the last hour was 4,088 (3,178 to 4,627) for 5,920. It lay above its interval in all 9 readings from 08:00 on. A steady key held.
On simulated days of four hours, a key of the first or last hour missed in about 70% of the readings.

**Cause.** Once nobody had played in the later half of the day so far, `Rhythm` took every key for steady.

**Fix.** New days use [version 4 of the estimator](../span-estimator.md), which has no halves, so it does not matter when listeners stop. Days that version 3 published keep their figures.

**Test.** `EstimateErrorsTest.timedKeysStayInTheirIntervalsWhereTheListenersStopEarly`, which fails under version 3.

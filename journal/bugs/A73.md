# A73: soon after heavy listeners came, a key of one hour lay below its interval

**Found by** a model that tried to break the fix of [A63](A63.md), and had not written it. It was shown in simulated days only.

**How it showed.** Listeners of 2,016 events came at 11:00. A key of their first hour lay below its interval in 109 of the 288 readings that were shown.
With listeners from 07:00, a key of 09:00 to 10:00 did in 59 of 108.

**Cause.** The ratio rises steeply in their first hours, and the halfway minute cuts through those.

**Fix.** New days use [version 4 of the estimator](../span-estimator.md), which scales each span by its own refused share. Days that version 3 published keep their figures.

**Test.** `EstimateErrorsTest.aKeyOfOneHourStaysInItsIntervalSoonAfterHeavyListenersCame`, which fails under version 3.

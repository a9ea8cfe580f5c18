# A77: right estimates were null after a burst, although nothing was refused

**Found by** `OfflineIT` and `ForecastTest`, after attempts to mend [A73](A73.md) and [A74](A74.md) within version 3 of the estimator. No release had it.

**Cause.** Those attempts widened the intervals of days with few hours of listening, and noise made a single burst look like one.

**Fix.** They were withdrawn, also because version 3 had published days by then. `ThirdEstimatorTest` now pins its figures, and [version 4 of the estimator](../span-estimator.md) needs no such widening.

**Tests.** Those two, unchanged, and `EstimateErrorsTest.aKeyIsNotWithheldForMoreLossesThanItsWholeGroupCanHave`.

# A76: a key of the last hour lay above its interval where refusals had just begun

**Found by** the model that wrote the estimator's fixes, while it traced [A77](A77.md). It was shown in simulated days.

**How it showed.** A million ordinary listeners came at 13:00. A key of 23:00 to midnight lay above its interval in 70 of 108 readings, by a few percent: 157,494 (152,726 to 168,051) for 171,525.

**Cause.** The last hour's ratio is drawn towards that of the hours before, and tightly where those had almost no refusals. The measured ratio raised the upper end only once it was a fifth higher.

**Fix.** New days use [version 4 of the estimator](../span-estimator.md), which reads the last spans' own tallies. Days that version 3 published keep their figures.

**Test.** `EstimateErrorsTest.aKeyOfTheLastHourStaysInItsIntervalWhereRefusalsHaveJustBegun`, which fails under version 3.

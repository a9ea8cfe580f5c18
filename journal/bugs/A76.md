# A76: a key of the last hour lay above its interval where refusals had just begun

**The fix below was withdrawn,** since it changed version 3 of the estimator, under which days have been published.

**Found by** the model that wrote the estimator's fixes, while it traced [A77](A77.md). It was shown in simulated days.

**How it showed.** A million ordinary listeners came at 13:00. A key of 23:00 to midnight lay above its interval in 70 of 108 readings, by a few percent: 157,494 (152,726 to 168,051) for 171,525.

**Cause.** The last hour's ratio is drawn towards that of the hours before, and tightly where those had almost no refusals. The measured ratio raised the upper end only once it was a fifth higher.

**Fix.** Below that fifth it raises the upper end too. None of the 108 readings misses now. Over A75's 96 kinds of day, the readings above their intervals fell from 401 to 139.

**Test.** `EstimateErrorsTest.aKeyOfTheLastHourStaysInItsIntervalWhereRefusalsHaveJustBegun`, which fails without the fix.

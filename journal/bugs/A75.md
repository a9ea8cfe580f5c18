# A75: a large key lay below its interval where next to nothing was refused

**The fix below was withdrawn,** since it changed version 3 of the estimator, under which days have been published.

**Found by** the model that wrote the estimator's fixes, while it traced [A77](A77.md). It was shown in simulated days.

**How it showed.** A million light listeners came at 19:00. A key with a twentieth of their first hour lay below its interval in 117 of 321 readings. With 50,000 ordinary listeners from 13:00 it was 58 of 292.

**Cause.** Noise hid the late start, so the key counted as a late one and got the later half's ratio, which was itself noise. The lower end allowed for the error of the day's ratio, but not for that of this addition.

**Fix.** A total's interval reaches down to the highest ratio that the tallies show beyond their noise: everyone's or the group's, for the day or for its later half. The two keys now miss in 21 and 9 readings.
Over 96 kinds of day with a late start, 5,574 of 122,483 shown readings lay below their intervals, and now 2,370 of 130,046 do.

**Twins.** Changes were read over a like grid, and 2,415 of 212,982 lay below. They were left as they are.

**Test.** `EstimateErrorsTest.aLargeKeysIntervalReachesDownToWhatTheTalliesProve`, both of whose cases fail without the fix.

# A75: a large key lay below its interval where next to nothing was refused

**Found by** the model that wrote the estimator's fixes, while it traced [A77](A77.md). It was shown in simulated days.

**How it showed.** A million light listeners came at 19:00. A key with a twentieth of their first hour lay below its interval in 117 of 321 readings. With 50,000 ordinary listeners from 13:00 it was 58 of 292.

**Cause.** Noise hid the late start, so the key counted as a late one and got the later half's ratio, which was itself noise. The lower end allowed for the error of the day's ratio, but not for that of this addition.

**Fix.** New days use [version 4 of the estimator](../span-estimator.md), which lets a lower end rest only on what the tallies or the activity prove. Days that version 3 published keep their figures.

**Test.** `EstimateErrorsTest.aLargeKeysIntervalReachesDownToWhatTheTalliesProve`, which fails under version 3.

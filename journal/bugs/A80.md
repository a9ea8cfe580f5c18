# A80: a key that was most of its region lay below its interval

**Found by** a model that tested the fixes of [A75](A75.md) to [A77](A77.md), and had not written them.

**How it showed.** A region played one track until 16:40, and another after. The second read 616,743 (from 545,555) for 379,145, and missed in 77 of 110 readings that had been null. So did light regions of one key that came late, beside a heavy one.

**Cause.** Such a key got a ratio from other keys or regions.

**Fix.** New days use [version 4 of the estimator](../span-estimator.md), which lets a small region's lower end reach down to what its own tallies prove. Days that version 3 published keep their figures.

**Test.** `EstimateErrorsTest.theOnlyKeyOfALightRegionThatCameLateStaysInItsIntervalBesideAHeavyOne`, which fails under version 3.

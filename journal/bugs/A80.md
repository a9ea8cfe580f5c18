# A80: a key that was most of its region lay below its interval

**The fix below was withdrawn,** since it changed version 3 of the estimator, under which days have been published.

**Found by** a model that tested the fixes of [A75](A75.md) to [A77](A77.md), and had not written them. A77's fix made it far more frequent.

**How it showed.** A region played one track until 16:40, and another after. The second read 616,743 (from 545,555) for 379,145, and missed in 77 of 110 readings that had been null. So did light regions of one key that came late, beside a heavy one.

**Cause.** Such a key got a ratio from other keys or regions. Only its high upper end had made it null, and A77's fix cut that end.

**Fix.** Wherever the group's refusals cut a key's upper end, its lower end reaches down to no refusals.

**Test.** `EstimateErrorsTest.theOnlyKeyOfALightRegionThatCameLateStaysInItsIntervalBesideAHeavyOne`, which has 406 misses without the fix.

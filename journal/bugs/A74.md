# A74: where listeners came late and stopped before midnight, timed keys missed their intervals

**Found by** a model that tested the fixes of [A63](A63.md) and [A72](A72.md), and had not written them. It showed before A72's fix too.

**How it showed.** With listeners from 13:00 to 21:00, six of eight keys of one hour missed at 21:59 and later: 68,071 (62,794 to 76,143) for 99,840.

**Cause.** With a half of the day empty, every key was taken for steady.

**Fix.** New days use [version 4 of the estimator](../span-estimator.md), which has no halves, so it does not matter in which hours listeners play. Days that version 3 published keep their figures.

**Test.** `EstimateErrorsTest.soTheyDoWhereListenersPlayOnlyForSomeHours`, which fails under version 3.

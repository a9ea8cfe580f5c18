# A74: where listeners came late and stopped before midnight, timed keys missed their intervals

**The fix below was withdrawn,** since it changed version 3 of the estimator, under which days have been published.

**Found by** a model that tested the fixes of [A63](A63.md) and [A72](A72.md), and had not written them. It showed before A72's fix too.

**How it showed.** With listeners from 13:00 to 21:00, six of eight keys of one hour missed at 21:59 and later: 68,071 (62,794 to 76,143) for 99,840.

**Cause.** A late start counted only while the last hour had events, which was how a single burst was told from it. Once the listeners had left, every key was taken for steady.

**Fix.** `Estimator.isSpread` asks whether there are events on both sides of any landmark of the later half. On the simulated day, the last hour's key missed in 190 of 420 readings before, and in 3 after.

**Cost.** Intervals stay as wide after the listeners have left as they were before. With 600 events each, a fifth fewer of a steady key's readings are shown.

**Test.** `EstimateErrorsTest.soTheyDoWhereListenersPlayOnlyForSomeHours`. By their counts of misses, its first four cases fail without the fix.

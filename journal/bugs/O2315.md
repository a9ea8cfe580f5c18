# O2315: a narrowed filter ended a rollup's `label_daily`

**Found by** a model tester of 6.0.0. One value that the filter had lost made every later day `unknown`.

**Cause and fix.** See [A2806](A2806.md). Each value of a filtered field is asked for by itself, and only the type `filtered-out` leaves rows unknown. The outline cannot name the values, since a scope may hide them.

**Test.** `FollowingTest.aValueThatADaysFilterLeavesOutIsUnknownAndSpoilsNoOther`. Its script and control pass.

# N424: Days that 4.0.0 expired keep their old versions in the bucket

**Open.**

**Found by** a model that tested the build as an operator.

**How it showed.** After the upgrade and a further expiry, 50 versions of such a day remained, its sealed secret among them. `status` named no problem.

**Cause.** `Sweeper.deleteExpired` finds days by current checkpoints and retention notes, and such a day has neither.

**Way out.** Delete those versions with the store's own tools. This was not tried.

**Test.** `StoreUpgradeTest.theOldVersionsOfADayThatRelease4ExpiredGoToo`, an expected failure.

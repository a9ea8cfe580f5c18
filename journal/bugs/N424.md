# N424: Days that 4.0.0 expired keep their old versions in the bucket

**Found by** a model that tested the build as an operator.

**How it showed.** After the upgrade and a further expiry, 50 versions of such a day remained, its sealed secret among them. `status` named no problem.

**Cause.** `Sweeper.deleteExpired` finds days by current checkpoints and retention notes, and such a day has neither.

**Fix.** A leader lists the versions under `days/` that lie before the cluster's first day, and erases those days by the usual rule of expiry. It does so once for each store and name as a writer, so again after the upgrade is finalized. It also remembers a day whose erasure has failed.

**Cost.** One listing for each leading process, which passes over the delete markers of all expired days.

**Tests.** `StoreUpgradeTest.theOldVersionsOfADayThatRelease4ExpiredGoToo`, and `ObjectStoreIT.oldDaysLeaveTheNodesAndReadTheSame` on a real bucket.

# H560: a finalized trial's revocation ends a live token (open)

**Found by** a model that tested the fixes of O422 and S40, and had not written them.

**How it shows.** A trial on copies of a cluster at level 4 reaches the live store, is finalized, and revokes a token. The live cluster ends that token too, and its backups stop.

**Cause.** `StoreOrders.keepFolder` gives the trial the folder unasked, and a cluster obeys any writer's marks of revocation.

**Why it is open.** Never keeping the folder would bring O422 back. Telling the two apart takes a rule in the store, such as releases heard of after this run's abandonment. That has not been tried.

**Test.** `StoreUpgradeTest.aTrialOnCopiesThatIsFinalizedLeavesTheLiveFolderAlone`, expected to fail. It shows the claim, which lets the trial write marks.

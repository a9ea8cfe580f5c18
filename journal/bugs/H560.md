# H560: a finalized trial's revocation ends a live token

**Found by** a model that tested the fixes of O422 and S40, and had not written them.

**How it shows.** A trial on copies of a cluster at level 4 reaches the live store, is finalized, and revokes a token. The live cluster ends that token too, and its backups stop.

**Cause.** `StoreOrders.keepFolder` gives the trial the folder unasked, and a cluster obeys any writer's marks of revocation.

**Fix.** `keepFolder` is gone. A folder without a claim goes only to a cluster that has counted one of its days since its ledgers began, which a trial has not.

**Cost.** [O422](O422.md) is back as one reported step: a cluster of 4.0.0 that is upgraded on a day that it has abandoned must run `take-over-store`. A rule that tells it from a trial by the store's newer marks fails whenever the live cluster is stopped meanwhile.

**Test.** `StoreUpgradeTest.aTrialOnCopiesThatIsFinalizedLeavesTheLiveFolderAlone`.

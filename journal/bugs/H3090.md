# H3090: a replaced site that returned late took the store back, and halted its successor

**Found by** a model that tested the fixes of 7.0.0, and had not written them. It is a gap in the mend of [N2504](N2504.md).

**Promise.** "If another run of the cluster has taken the store over, this one halts. Stop it" (guides/backups.md). `recover` never offers `take-over-store` to such a cluster.

**Steps.** Lose a site that has a store, and recover elsewhere as the guide says. Let the successor publish a minute. Start the former site again, and run there

    hushcount admin recover --backup STORE --confirm restore,abandon-day,give-up-days,take-over-store

**Expected.** The former site is told that it has been replaced, and is offered nothing.

**Got.** It is told that it was rolled back, and `recover` exits with 0. The live successor halts: its events get `retry`, and its reads 503. It showed 2 of 2 times.

**Control.** If the site returns before the successor's first release, `recover` refuses, and the successor goes on.

**Cause.** After a start, `StoreCheck` reads only the marks, and takes the successor's for a rollback. So no release is agreed, and `ReleaseMarker` never gets to look at the claims. `Status.needsStoreTakeover` does not know that the folder was once this cluster's.

**Fix.** That first check asks for a successor too (`Succession`), so the cluster halts as replaced, and `recover` offers it no order.

**Test.** `ControllerLeaderTest.aClusterThatReturnsTakesItsSuccessorsReleasesForNoRollback`.

# O422: Finalizing on an abandoned day locks a cluster out of its store

**Found by** a model that tested the build as an operator.

**How it showed.** A 4.0.0 cluster recovered from a total loss and was upgraded before midnight. The next day was not stored, which `status` reported.

**Cause.** `FolderClaim.hasDayCountedBy` wants a checkpoint since the origin, which the abandonment moved to midnight.

**Fix.** The step that finalizes an upgrade names the writer with generation 1, which takes a folder that has no claim. The cluster was writing there by the label anyway. A halted one gets no name, and needs the takeover like any that recovers.

**Cost.** A trial on copies of a cluster at level 4, if it can reach the live store and is finalized, claims the live folder. The live cluster's `status` then says how to take it back. At level 4 nothing tells such a trial from a recovery.

**Test.** `StoreUpgradeTest.oneThatIsUpgradedOnAnAbandonedDayIsToldToTakeItOver`, since 6.0.0 took this fix back for the sake of [H560](H560.md).

# O422: Finalizing on an abandoned day locks a cluster out of its store

**Open.**

**Found by** a model that tested the build as an operator.

**How it showed.** A 4.0.0 cluster recovered from a total loss and was upgraded before midnight. The next day was not stored, which `status` reported.

**Cause.** `FolderClaim.hasDayCountedBy` wants a checkpoint since the origin, which the abandonment moved to midnight.

**Way out.** Run `take-over-store`. This was not tried.

**Test.** `StoreUpgradeTest.aClusterThatFinalizesOnAnAbandonedDayKeepsItsFolder`, an expected failure.

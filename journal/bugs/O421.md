# O421: Folders from before `upgrade finalize` cannot take the store over

**Open.**

**Found by** a model that tested the build as an operator.

**How it showed.** With such folders put back, `recover` ended well without the takeover, and nothing more was stored. `status` advised `take-over-store`, which failed.

**Cause.** At level 4 a cluster has no name as a writer, so its own later claim keeps it out. Nothing says to finalize again.

**Way out.** Finalize, then run `take-over-store`. This was not tried.

**Test.** `StoreUpgradeTest.aClusterThatIsPutBackPastItsUpgradeIsToldToFinalizeAgain`, an expected failure. It covers the advice, not `recover`.

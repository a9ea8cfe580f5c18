# O421: Folders from before `upgrade finalize` cannot take the store over

**Found by** a model that tested the build as an operator.

**How it showed.** With such folders put back, `recover` ended well without the takeover, and nothing more was stored. `status` advised `take-over-store`, which failed.

**Cause.** At level 4 a cluster has no name as a writer, so its own later claim keeps it out. Nothing says to finalize again.

**Fix.** Once all nodes run one release, `status --wait` fails and names both steps, as does `take-over-store`. `recover` offers `finalize-upgrade` and then the takeover, and fails if either is not confirmed.
It does not finalize unasked, since that ends the way back. 4.0.0 refuses a new field in the status, so below level 5 a fixed problem stands for it.

**Cost.** None.

**Test.** `StoreUpgradeTest.aClusterThatIsPutBackPastItsUpgradeIsToldToFinalizeAgain`. It does not cover the commands, which need a build of 4.0.0; the tester's script did.

# A57: verdict totals lost a run whose disk took no writes, and were called complete

**Found by** a model that tested the core and had not written it.

**How it showed.** A node started on a disk that failed writes, forwarded 1,000 events, and was restarted once the disk worked. The totals said 1,000 of 2,000, with no loss named. On a full disk the loss was called two seconds.

**Cause.** The disk still said that the node had stopped cleanly. The start was neither counted in `started` nor told to the peers until it had been saved.

**Fix.** Both now happen whatever the disk does. The next start has the same number, and the mark or a peer shows it. The sentences in `losses` name a disk that took no writes.

**What is left.** A run that can write to neither place, and that no peer hears of: in a cluster of one, where it can count no event, or if it ends within 2 s of reaching the cluster.

**Cost.** Such a run is named as a loss even if it gave no verdict.

**Test.** `VerdictTotalsTest.aRunThatCouldSaveNothingIsALoss`.

**In 7.0.0** such a run gives no verdict: a node takes events only once its start is on a disk or known to its peers (`VerdictTotals.hasLeftATrace`). That costs a node whose disk takes no writes about 2 s. The test is `VerdictTotalsTest.aRunMayGiveNoVerdictUntilItsStartIsOnRecord`.

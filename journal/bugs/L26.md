# L26: `declare-lost` had the other copies deleted before its survivor's full check

**Found by** a model that reviewed the recovery.

**How it showed.** In a test of three ledger nodes, a survivor that had missed a release was named. The two whole copies were deleted at once, the survivor then failed its own check, and only `abandon-day` was left.

**Cause.** The full check needs the survivor to lead, and the order that let it lead also took the others out of the placement.

**Fix.** The other nodes only stop their copies. A survivor is not reported as leading until it has passed, so the shard does not grow before. The copies go once it grows or a minute is published.
Once the survivor reports that it has failed, `declare-lost` takes another, which makes the same check.

**A mistake on the way.** At first any running node could be named until the shard grew. A model that tested this fix named one without a copy, which passed since nothing was published yet, and 183 of 500
events were lost. A survivor fails only if there is something that an empty copy lacks too.

**Not fixed.** The order can still drop the entry that held a refusal, and its fence with it. A try that was held up for the whole outage could then count the refused event. Shutting it out
takes a new kind of log entry that raises the floor for all producers, which was not built.

**Cost.** The order in the view has one more field.

**Tests.** `LedgerServiceTest.theOtherCopiesOutlastASurvivorThatLacksARelease`, `WritingOffTest.anotherSurvivorCanBeNamedOnlyOnceTheFirstHasFailedItsCheck`.

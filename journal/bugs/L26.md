# L26: `declare-lost` had the other copies deleted before its survivor's full check

**Found by** a model that reviewed the recovery.

**How it showed.** In a test of three ledger nodes, a survivor that had missed a release was named. The two whole copies were deleted at once, the survivor then failed its own check, and only `abandon-day` was left.

**Cause.** The full check needs the survivor to lead, and the order that let it lead also took the others out of the placement.

**Fix.** The other nodes only stop their copies. A survivor is not reported as leading until it has passed, so the shard does not grow before. The copies go once it grows or a minute is published.
Once the survivor reports that it has failed, `declare-lost` takes another, which makes the same check.

**A mistake on the way.** At first any running node could be named until the shard grew. A model that tested this fix named one without a copy, which passed since nothing was published yet, and 183 of 500
events were lost. A survivor fails only if there is something that an empty copy lacks too.

**The second half.** The order could also drop the entry that held a refusal, and its fence with it, so that a try which was held up for the whole outage counted the refused event.
Each order now sets a floor for all producers, from its minute and serial, so that it is above those of earlier orders on any shard. The survivor applies it at once, logs it as an
empty batch in a reserved producer's name, and is not reported as leading until that is applied: the order leaves the view once the shard has grown.
A producer that picks wild try numbers is not covered, nor are those that 4,097 such producers have pushed up.

**Cost.** The order in the view has one more field. On a rescued shard, each new producer's first batch takes one more round trip.

**Tests.** `LedgerServiceTest.theOtherCopiesOutlastASurvivorThatLacksARelease` and `aRefusalStaysFinalAfterARescue`, `WritingOffTest.anotherSurvivorCanBeNamedOnlyOnceTheFirstHasFailedItsCheck`.

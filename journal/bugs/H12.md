# H12: one copied folder beside a dead node stopped the controller

**Found by** a model that tested the privacy promises and had not written the code.

**How it showed.** Every leader started over, `status` gave 503, and only `declare-controller-lost` was left.

**Cause.** With one witness that vouches, one copy and one silent, the check failed, so there was no leader to take an order.

**Fix.** If a majority answers and too few vouch, the leader logs the hold `UNVOUCHED`. `status` names the folders. The leader asks again each second, and lifts the hold if the silent node
returns and vouches. Otherwise `declare-moved` ends it without loss. The controller's members do not change under it, or a spare node that knows less could end it.

**Cost.** Ingest and releases wait for the node or the order, also where the old leader would have gone on. The dead node and the copy's original may have published, and nothing inside can tell.

**Test.** `ControllerLeaderTest.oneCopyBesideADeadNodeIsAHoldThatTheOperatorCanEndWithoutLoss`. `oneCopiedFolderOfThreeOnlyWaitsForBothOthers` expected the failure, and now expects the hold and its end.

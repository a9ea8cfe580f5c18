# A65: after a total loss with no backup, the budget called itself complete

**Found by** a model that tested the operator's tools, as a 404 from `latest`, and by one that followed that lead in the controller's tests.

**How it showed.** After `abandon-day --no-backup`, `latest` said that nothing was published yet. From the next day on, the budget left out the day on which the lost cluster had run, and said `"complete": true`.

**Cause.** Only a restore or a witness recorded that there had been an earlier cluster.

**Fix.** The days that a cluster abandons before it has begun are unrecorded, unless a backup accounts for them. `latest` then gives 503 until the first release.
The lost cluster's earlier days cannot be named, since nothing knows them. The budget still gives 404 until a day has a plan, since there is nothing to add up.

**Cost.** None.

**Test.** `ControllerBackupTest.withoutABackupTheLostClusterIsStillNotSaidToHavePublishedNothing`.

## What is left: a wrong order

Without a store, a wrong `begin`, `declare-moved` or date for `abandon-day` spends a second budget, and the budget does not show it. The audit log has the order.

Each order exists for a question that the cluster cannot answer. Copies of stopped folders are the same bytes whether or not the originals ran on, and unused folders are the same whether or not a lost cluster ran today.
Whatever outlives the loss is already asked: a spared node, a witness or a store halts the cluster despite the order, and so does a restored backup that has the day under another secret.

| Option | Verdict |
|---|---|
| Remove the orders | Every move of all folders, and every first start from a join secret, would cost the rest of the day. |
| List the day as unrecorded after each such order | The budget would call itself incomplete for ever after each right use, so the mark would say nothing. |
| Keep a record in the operator's folder | It knows nothing of releases, and is copied and put back like the others. |
| Let readers report the newest minute that they have seen | Any analyst's token could then halt the cluster, and the report would mostly come after the second release. |

`ControllerLeaderTest.norDoOldCopiesThatAreWronglyDeclaredMoved` is the expected failure.

## In 7.0.0: the word is on record

The second option above was wrong to say that the mark would say nothing: it says which days an auditor must ask about. `OperatorsWord` keeps each day that `begin`, `declare-moved`, `skip-store-check` or an earlier date for `abandon-day` lets go on,
and the first day after `declare-controller-lost`. Backups carry them. The budget lists them as `days_on_operators_word` and is not `complete`, and the statement marks each.
They are not among the unrecorded days, since those also bar imports. A running producer's [receipt](../receipts.md) now contradicts a wrong `declare-moved`, which answers the last option: no token can forge one.

**Cost.** The total so far is never `complete` again after such an order, also a right one. That includes the first start from a join secret. Nothing is recorded before `finalize`.

**Tests.** `ControllerBackupTest.aDayThatRestsOnAnOperatorsWordIsNamedAlsoAfterATotalLoss`, and `ControllerLeaderTest.norDoOldCopiesThatAreWronglyDeclaredMoved`, whose producer now shows a receipt.

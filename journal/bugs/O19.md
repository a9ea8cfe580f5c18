# O19: `up` on a copy of a folder that never ran said "Serving."

**Found by** a model that tried to break the fix of [N6](N6.md), and had not written it.

**How it showed.** After `init` and `cp -a`, `up` on the copy printed "Serving.", and `send` said only that the node is not ready.

**Cause.** `up` went by `/readyz`, which is 200 on a halted cluster, since its operator needs the nodes. So it was after any rollback, too.

**Fix.** `status` says whether the cluster is `halted`. While it is, `up` prints the reason and the remedy, and "Serving." only afterwards. It gives no order itself: another copy may have run, and spent the day's budget.

**Left.** If the folder's operator token was revoked, `up` cannot ask, and says "Serving." as before.

**Test.** `UpIT.aCopyOfAnUnusedFolderIsNotSaidToServeBeforeItDoes`.

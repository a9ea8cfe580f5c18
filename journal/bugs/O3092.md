# O3092: after a move, a restart claims the emptied former folder again

**Found by** a model that tested the fixes of 7.0.0, and had not written them. It came with the mend of [A2506](A2506.md).

**Promise.** None in so many words. The guide lets the former folder go once `Backed up` has caught up and no older snapshot is kept.

**Steps.** Move `store.url`, and publish three minutes. Delete every object in the former folder. Restart the node.

**Expected.** The folder stays empty.

**Got.** It has the cluster's label, a claim, a mark and the sealed settings again. By reading, `config apply` then refuses it to any other cluster. It showed 3 of 3 times.

**Control.** Without the restart it stays empty.

**Cause.** Only the leader's memory knows that `FormerStores` has finished, and an empty folder looks like one that failed before it had the claim.

**Fix, in part.** It claims such a folder for a day after the move, and no longer for 30. The steps above fall within that day, and still show it.

**An idea for the rest.** Note in the audit log that leave was taken.

**Fix.** Once the former folder has the mark of a later minute, the audit log says that the move is finished, and no leader looks at that folder again.

**Cost.** One more entry for each move. A folder that is emptied within a minute or two of the move, before that entry, is still claimed again.

**Test.** `OneBudgetTest.aFormerFolderThatIsEmptiedAfterTheMoveStaysEmptyThroughARestart`.

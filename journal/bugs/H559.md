# H559: a rollback past a token's rotation locked the owner out

**Found by** a model that tested the fixes of recoveries, and had not written them.

**How it showed.** With `ca.key`, the store and her present token, every command gave 401.

**Cause.** The key stood in for a token only in a cluster that was created again.

**Fix.** It also does while the cluster is halted as rolled back or copied.

**Cost.** The key's proof is the same each time, so whoever has seen one can use it during such a halt.

**Test.** `RecoverIT.soItDoesWhileFoldersThatWerePutBackAreHalted`.

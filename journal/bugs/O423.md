# O423: `recover` fails once after a move of the store and a total loss

**Found by** a model that tested the build as an operator.

**How it showed.** Without `--backup`, it exited with 1 and advised settings that name the former, stale store.

**Cause.** The restored settings switch the store, and `CheckpointRestore.restore` then refuses the former one's days.

**Fix.** A restore sends a day's plan whichever store the settings name, since the nodes check what they fetch against its digests. The advice is given only if their store lacks the day.
Restored settings may name a store that has less, so `recover` restores from every store that it has seen named, the present one first, before it offers to give anything up.

**A second fault under this id.** `recover --confirm` without `take-over-store` was taken for a rehearsal, and succeeded. So a script that was written for 4.0.0 left the cluster without backups, and a later `token revoke` succeeded although the next recovery would undo it.
Now `recover` fails unless the takeover or `rehearsal` is confirmed. `token revoke`, `revoke` and `new-join-secret` still act, and then fail with that reason.

**Cost.** A rehearsal's script needs one more word. After a halt, `recover` waits up to 10 s for the cluster's first look into the folder; if the store is silent, it only prints that problem.

**Tests.** `ObjectStoreIT.aTotalLossAfterAMoveIsRecoveredInOneRun` and `noRecoveryAndNoRevocationEndsWellWhileNothingIsBackedUp`.

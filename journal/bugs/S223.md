# S223: the store's record of revocations was overwritten by an older one

**Found by** a model that tested backups and the object store, and had not written them.

**How it showed.** A write that took 25 s landed after a later one, and a restore brought a revoked token back. So did a second abandonment of one day.

**Cause.** Every content of the controller's file had the same name.

**Fix.** The name has the view's version and the writer. A writer deletes only its own earlier files, and a restore merges all.

**Cost.** One small file stays for each recovery and each abandoned day.

**The second case's script** revokes the token after a recovery that does not confirm `take-over-store`. Since A211 such a cluster stores nothing, and `status` says so. It was run with that step added.

**Tests.** `StoreCareTest.noControllersFileReplacesANewerOneOrAnotherWriters`.

**The same by hand.** `admin backup` also wrote `TIME.controller` under one name, so a backup between a second abandonment of a day and the restore lost the revocations. A note beside the file now has a hash of its newest action.
If the cluster's audit log lacks that, the file is kept under a longer name, and a restore merges it (`ControllerFileKeeper`). A file without a note, as 4.0.0 wrote it, is kept once. `RecoverIT.aBackupBetweenTheAbandonmentAndTheRestoreLosesNoRevocation` tests it.

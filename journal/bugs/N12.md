# N12: a restore undid a newer order

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** On a cluster that was created again, the operator applied epsilon 2, which it had already. A restore then raised it to 8.

**Cause.** An order that changed nothing was not dated. The same held for a catalogue.

**Fix.** Both are dated anew, without an entry in the audit log.

**Cost.** A repeated order writes to the controller's log.

**Tests.** `ControllerBackupTest`: `anOrderThatChangesNothingStillOutranksAnOlderBackup` and `aCatalogueThatIsStoredAgainOutranksOneFromInBetween`.

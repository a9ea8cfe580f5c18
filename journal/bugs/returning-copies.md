# A node that restarted under load could have to copy all its ledgers

**Found by** a run on six real machines. A node that was down for 10 s was fetching snapshots 30 s after its start, and led again only after three minutes. No event was lost.

| Cause | Fix | Test |
|---|---|---|
| Once counters hold a minute's rows, a ledger asks for a snapshot to free them. That used the request meant for erasures, which purges the whole log at once. | `Replica.renewSnapshot` keeps the log as a routine snapshot does. | `StateFilesTest` |
| Loading a follower ranked lowest, and got 0.4 s of the core in 30 s. | Loading from files ranks with the verdicts. | None |
| A replica's own snapshot deleted the folder that a copy under way was filling, and the copy began again. That was seen on 108 machines, as a zone returned. | The folder stays while a copy is under way. | `HeldStateFilesTest` |

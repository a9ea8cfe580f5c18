# A19: an emptied cluster called its budget complete

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** Two days that had spent 8.2 read as one of 2.0, with `"complete": true`, if a node had ever been added.

**Cause.** The newer roster was adopted before the witnesses were asked, so the cluster never noticed that it had been created again. The report also
cut a range short at the first day on record.

**Fix.** A log without a release that meets a newer roster does not know when the cluster began. Such a cluster lists every earlier day that is asked
for as unrecorded.

**Cost.** None.

**Tests.** `ControllerBackupTest.emptiedDisksThatKeptANewerRosterDoNotCallTheirBudgetComplete`.

# A20: published minutes were called abandoned

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** Between `abandon-day` and `restore` the stream said `"published": false` of minutes that the restore then brought back.

**Cause.** Any minute after a day's last known release counted as abandoned.

**Fix.** After a rollback, the gaps of days that had ended give 503 until counting resumes, which leaves the time for a restore.

A cluster that was created again gives 503 for all that it lacks, until it has been restored and told to go on ([N6](N6.md)).

**Left.** A restore after counting has resumed still turns such markers into releases. The cluster cannot know whether a backup exists. Refusing the late restore
would lose the days for good. Giving 503 until an operator says that none will come would mend it, and would stop every stream that crosses the gap until then. That was not built.

**Cost.** Without a backup, a reader of those days waits until then.

**Tests.** `ClosedDayTest.lostMinutesThatABackupMayHoldAreNotGivenUpBeforeCountingResumes`. The script that showed the bug takes the 503 for a failure
of its own, and must accept it.

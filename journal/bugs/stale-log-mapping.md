# A day's new log was read through the old file's mapping

**How it showed.** The fault checker killed a node at 00:01. After its restart a counter reported that the day's log could not be used. Nothing was lost, and the next load mended it.

**Cause.** The crash had left a log without a whole checkpoint. Recovery mapped that file, the journal's minute set it aside, and the first checkpoint went to a new file. It was then read back through the old mapping.

**Fix.** A log's first checkpoint maps its file anew.

**Tests.** `JournalTest.aLogReadsItsFirstCheckpointFromTheNewFileAndNotFromTheOneSetAside`, and the case before it.

# L85: reads that failed at a start made counters overwrite their sound logs

**Found by** a model that tested the core under faults and had not written it. It is the counters' twin of [L71](L71.md).

**How it showed.** Reads of a shard's log failed for a moment while its copies started; on one node, two failed reads were enough. Each log shrank from 58 MB to 15 KB, and the day's published minutes were gone.

**Cause.** A log that could not be read counted as none. The copy counted the day again from rows that a starting ledger offered for a moment, and its first checkpoint replaced the file.

**Fix.** `UnusedLogs` renames such a log to `DAY.aside`, and deletes it once the day is saved as far as it is published, archived or expired. When no peer has a copy, the shard audits its own unused logs against the releases, and goes on from one that is sound by now.

**Twins.** A log that was not overwritten was never read again before a restart. Nor was a closed day's, which an error while archiving leaves behind too. Both are taken back in the same way.

**Cost.** A damaged log takes its room a little longer. While no copy is sound, each attempt reads it as far as the damage.

**Tests.** `RecoveryTest.logsThatNoCopyCouldReadAtItsStartAreTakenBack` and `aClosedDaysLogThatNoCopyCouldReadIsTakenBack`. All three cases fail without the fix.

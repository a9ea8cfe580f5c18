# L60: a restored end of a day had one copy while `status --wait` succeeded

**Found by** a model that followed the runbook, and had not written the code.

**How it showed.** After a rollback, `abandon-day` and a `restore` of the whole day, `status --wait` succeeded. One node then got a new disk, and the day's last minutes gave 503 until they were restored again.

**Cause.** `restore` gives an archive to one holder, and the others repair themselves. They still had the short archive from the abandonment, and any archive counted as the day. Only the scrubber compared it with the day's last release.

**Fix.** A copy knows where each of its archives ends. While one is not known to reach its day's last release, the copy is not current. The background thread reads such an archive's headers at once, and a short one is damaged and so replaced.

**Cost.** After a start, a copy is current only once the headers of all its archives are read. It counts and serves meanwhile.

**Test.** `BackupsTest.aCopyWhoseArchiveEndsBeforeItsDayDoesIsNotWholeUntilItHasTheRest`.

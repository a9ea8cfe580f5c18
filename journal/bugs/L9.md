# L9: the retention of `init` refused backed-up days for good

**Found by** a model that tested the backups and had not written them.

**How it showed.** After every disk was emptied, `restore` brought back a retention of 30 days, and refused a day that was three days old.

**Cause.** The new cluster had let days expire under its first settings, and `restore` went by that.

**Fix.** `Retention.admits` goes by the present settings and today's date, and a restored day lowers the first retained one.

**Cost.** A day that expired comes back if the retention is raised and a backup of it is restored.

**Tests.** `ClosedDayTest.aDayThatOlderSettingsLetExpireComesBackUnderTheRestoredOnes`.

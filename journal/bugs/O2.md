# O2: a restore after 23:00 cost the next day too

**Found by** a model that tested the backups and had not written them.

**How it showed.** `abandon-day` after a restore at 23:10 stopped counting for 25 hours.

**Cause.** Any hold ended every planned day, although only a copied folder holds tomorrow's secret.

**Fix.** After a restore, tomorrow ends only if its plan spends more than the restored settings, or needs a field that they lack.

**Cost.** None.

**Tests.** `ControllerBackupTest.aRestoreInTheLastHourEndsTomorrowOnlyIfItsPlanSpendsTooMuch`.

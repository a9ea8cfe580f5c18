# L342: a recovery after 23:00 cost the next day

**Found by** a model that tested backups and recovery, and had not written them.

**How it showed.** `recover` abandoned today at 23:55, restored, and then had to abandon tomorrow too. With a changed catalogue, tomorrow had no rollup by artist.

**Cause.** Tomorrow was planned from the rolled-back settings as soon as the halt ended. A halt for a rollback did not keep that back at all; only the holds did.

**Fix.** No halted cluster plans ahead, and the settings and catalogue come back before the abandonment, as in [S341](S341.md). Planning a day again was rejected: an open day keeps its secret.

**Tests.** `RecoverIT.aLateRecoveryThatFailsAtFirstStillBringsTheSettingsBackAndSparesTomorrow`, and `CalendarTest.aRolledBackClusterDoesNotPlanTomorrow`.

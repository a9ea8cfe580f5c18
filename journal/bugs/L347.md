# L347: a recovery on machines with a wrong date emptied the store

**Found by** a model that tested recoveries, and had not written them.

**How it showed.** The new machines were 31 days ahead, and every day was deleted within seconds.

**Cause.** A cluster that is created again has no lag, so the wait after a gap of days never began.

**Fix.** Restoring a backup that is over two days old begins it. Nothing is deleted from the store while it runs, nor before the takeover and the first release.

**Cost.** Such a recovery puts expiry off by six hours. A date that stays wrong for longer still deletes the days.

**Tests.** `StoreCareTest.aSuccessorWhoseDateIsFarPastItsBackupDeletesNothingAtFirst`.

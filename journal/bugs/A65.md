# A65: after a total loss with no backup, the budget called itself complete

**Found by** a model that tested the operator's tools, as a 404 from `latest`, and by one that followed that lead in the controller's tests.

**How it showed.** After `abandon-day --no-backup`, `latest` said that nothing was published yet. From the next day on, the budget left out the day on which the lost cluster had run, and said `"complete": true`.

**Cause.** Only a restore or a witness recorded that there had been an earlier cluster.

**Fix.** The days that a cluster abandons before it has begun are unrecorded, unless a backup accounts for them. `latest` then gives 503 until the first release.
The lost cluster's earlier days cannot be named, since nothing knows them. The budget still gives 404 until a day has a plan, since there is nothing to add up.

**Cost.** None.

**Test.** `ControllerBackupTest.withoutABackupTheLostClusterIsStillNotSaidToHavePublishedNothing`.

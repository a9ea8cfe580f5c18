# A20: published minutes were called abandoned

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** Between `abandon-day` and `restore` the stream said `"published": false` of minutes that the restore then brought back.

**Cause.** Any minute after a day's last known release counted as abandoned.

**First attempt.** The gaps gave 503 until counting resumed. A later restore still contradicted the stream.

**Fix.** The cluster cannot know whether a backup exists, so only the operator can end the doubt. Abandoning a day after a rollback records the earlier days that the lost history may have
run (`LostDays`). Their gaps give 503, and `status` lists them, until a restore fills them or `admin give-up-days` is run. A rollback within one day needs no order.

A cluster that was created again gives 503 for all that it lacks, until it has been restored and told to go on ([N6](N6.md)).

**Left.** After every disk was lost, the oldest restored day is taken for the cluster's first. Restoring an older one afterwards contradicts "before the cluster was created". A backup's record of the controller does not say when
the cluster began. A restore after `give-up-days` is taken, since refusing it would lose the days for good.

**Cost.** Without a backup, a stream that crosses the gap waits for the order.

**Tests.** `ClosedDayTest.aLateRestoreContradictsNoAnswer`, three more beside it, and `WithholdingIT`. What is left has `aDayThatWasSaidToLieBeforeTheClusterStaysSo`.

# A20: published minutes were called abandoned

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** Between `abandon-day` and `restore` the stream said `"published": false` of minutes that the restore then brought back.

**Cause.** Any minute after a day's last known release counted as abandoned.

**First attempt.** The gaps gave 503 until counting resumed. A later restore still contradicted the stream.

**Fix.** The cluster cannot know whether a backup exists, so only the operator can end the doubt. Abandoning a day after a rollback records the earlier days that the lost history may have
run (`LostDays`). Their gaps give 503, and `status` lists them, until a restore fills them or `admin give-up-days` is run. A rollback within one day needs no order.

A cluster that was created again gives 503 for all that it lacks, until it has been restored and told to go on ([N6](N6.md)).

**The second fix.** After every disk was lost, the oldest restored day was taken for the cluster's first, and restoring an older one contradicted "before the cluster was created". The budget in the controller's file
has every day that ran, so it tells the first. All days from that one to the new cluster's are in doubt, except those past the restored retention. Without that file, as in a backup of 1.0.0, only a day that began after its midnight counts as the first.

It had three twins. A cluster that was created again called the days between its own and the restored ones abandoned. A change or a series passed over days in doubt, unless it began or ended in one. And `/v1/privacy` said that they had no plan.

**Left.** Only the operator's word is ever contradicted: a restore after `give-up-days` or `--no-backup` is taken, since refusing it would lose the days for good. And if a successor's first day is restored without any controller's file, it passes for the first of all.

**Cost.** Without a backup, a stream or a period that crosses the gap waits for the order. After a total loss that takes `give-up-days` whenever the new cluster starts on a later day than the loss.

**Tests.** `ClosedDayTest.aLateRestoreContradictsNoAnswer` and those around it, `WithholdingIT` and `TotalLossIT`.

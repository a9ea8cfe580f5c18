# O36: a total loss before midnight cost the next day too, if the restore ended after it

**Found by** a model that tested the operator's tools and had not written them. It is a twin of [O2](O2.md).

**How it showed.** The new cluster started at 23:55 and was restored at 00:05. `begin` and `abandon-day YESTERDAY` were refused, and `abandon-day` stopped counting for 24 hours.

**Cause.** An abandonment always included the clock's day, although a cluster that waits to begin has planned none.

**Fix.** Such a cluster can abandon the last day on which the lost one ran, and count from the midnight that ends it. `status` and the runbook ask for that day. It takes the operator's word, as `begin` does, unless a backup from after the cluster's first day, a witness or a copied folder speaks against it.

**Rejected.** Sparing the day unasked. The lost cluster may have run on beside this one, and no backup need show that, so the day's budget could be spent twice. Without a date, `abandon-day` still ends today.

**Cost.** None. The budget lists the spared day as unrecorded, unless the last backup already had its plan.

**Tests.** `TotalLossIT.aRestoreThatEndsAfterMidnightDoesNotCostTheNewDay`, and in `ControllerBackupTest`, `aRestoreThatEndsAfterMidnightSparesTheNewDayAtTheOperatorsWord` and `noDayIsSparedThatMayHaveBeenBegun`.

# A70: an upgrade changed the estimates of a successor's first day

**Found by** a model that tested upgrades and had not written them.

**How it showed.** A cluster of 2.0.0 was lost, created again in mid-day, and restored earlier days. After the upgrade, 269 of 995 rows of that day had other estimates.

**Its twins.** Changes and their intervals differed too, in look-ups, sums, series and risers, where the period reached back before the new start. So did a day of 1.0.0.
A cluster's very first day, with nothing restored before it, was the same under all three releases.

**Cause.** The older releases had one first minute for the cluster, which the restore moved back. They then read that day from midnight, where the counters give noise around zero.
The fix of [A1](A1.md) gave the day its true first minute, and took zero for those values. The estimator's version cannot tell such a day from a cluster's first, which they read from its start.

**Fix.** When a day of an older release turns out to have begun later than that release presumed, it keeps the presumed minute too, in the view and in backups. Its estimates and changes read from there.
A patch of an older format now makes every day follow the schedule's first minute again, since the result otherwise depended on where a replica's replay of the log began.

What A1 mended stays: the minutes before the start give 404, `change_since` and `missing_minutes` say so, and movers refuse a period that holds them.

**On processes,** with one node and 1,400 to 1,700 rows of every kind of read: 201 rows of 2.0.0 and 196 of 1.0.0 had other figures before the fix, and none after it.
None had after a restart, or after a restore of the old release's backup or the new one's. That held for a day of 2.0.0 that was still open or had been abandoned, too.

**Cost.** One optional field in a stored day.

**Tests.** `OlderDaysTest`, and `FirstMinutesTest` for the log and backups.

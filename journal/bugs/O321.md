# O321: one abandoned day refused every period over it in hourly and daily rollups

**Found by** a model that tested 4.0.0's answers on a real cluster, and had not written them.

**How it showed.** 400, "has no value at 01:19", although whole days were asked for.

**Cause.** Each day's span ended at the cluster's last release.

**Fix.** `Period.asPublishedBy` ends it at the rollup's, and the rest is in `missing_minutes`.

**Test.** `AbandonedRollupsTest`.

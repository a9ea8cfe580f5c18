# A323: an export of an hourly or daily rollup was empty, with exit 0

**Found by** a model that tested 4.0.0's answers on a real cluster, and had not written them.

**How it showed.** In 59 minutes of 60, if a filter picked the rollup or `--since` was no whole hour.

**Cause.** As for [A232](A232.md), the read stayed at the cluster's minute, where a download has no rows.

**Fix.** It goes back to the rollup's release. A download of `latest` that cannot is refused.

**Test.** `SlowRollupsIT.aRollupThatAFilterPicksIsReadAtItsNewestRelease`.

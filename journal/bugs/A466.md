# A466: reads that tracks answered dropped an abandoned day's minutes

**Found by** a model that tested the fixes of reads. The fix of [O321](O321.md) caused it.

**How it showed.** Beside a daily rollup of a label's plays, three days of its saves read 500 of 1,000.

**Cause and fix** are those of [A460](A460.md): the period was cut to the releases of a rollup that did not answer.
A key that the rollup does count still leaves such a day out, and its `missing_minutes` say so.

**Test.** `TracksBesideRollupsIT.aTypeThatTheRollupLeavesOutIsReadAtTheLatestRelease` holds the rule that both share.

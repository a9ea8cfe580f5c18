# A376: a local week's report lacked its last evening

**Found by** a model that tested the fixes of reads. On Monday in Los Angeles, last week's plays read 100 for 1,000.

**Cause.** The fix of T8 cut the days at a daily rollup's latest release, although tracks answer for local days.

**Fix.** Days are cut only if they end at one of the rollup's releases.

**Test.** `TracksBesideRollupsIT`.

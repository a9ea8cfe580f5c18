# A375: an export of tracks dropped today

**Found by** a model that tested the fixes of reads. With a daily rollup by label, `export label=Harbour --per 1w --to TODAY` ended yesterday, with no note.

**Cause.** The fix of O324 went back to the rollup's latest release even where `group_by` makes tracks answer.

**Fix.** Such a read goes by the releases of the tracks' key.

**Test.** `TracksBesideRollupsIT`.

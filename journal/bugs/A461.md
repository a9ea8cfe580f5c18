# A461: a page cut a finished local day at a daily rollup's release

**Found by** a model that tested the fixes of reads. The fix of [T8](T8.md) caused it.

**How it showed.** Yesterday in Los Angeles read 100 of its 300 plays.

**Cause.** The page ended at the rollup's last release, although tracks answered.

**Fix.** It does so only in a zone whose days end at the rollup's releases.

**Test.** `dashboard/test/units.test.js`.

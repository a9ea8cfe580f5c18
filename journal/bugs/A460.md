# A460: a label's saves ended with its daily rollup of plays

**Found by** a model that tested the fixes of reads. The fix of [A375](A375.md) had missed it.

**How it showed.** An export of a week had 200 of 300 saves, and no note. So had a minutely rollup by artist and region, beside a daily one by artist.

**Cause.** A read went back to the last release of a rollup with its key's names, whether or not that rollup answered.

**Fix.** It goes by the rollup that has the names of the key and of `group_by`, and only if its filter lets the key in. `export --per` says when it went back.

**Test.** `TracksBesideRollupsIT`.

# A232: today's series read 0 at noon

**Found by** a model that tested 4.0.0's answers on a real cluster, and had not written them.

**How it showed.** With a daily rollup, `--per 1d --from TODAY` ended at 00:00. `since=TODAY` gave 400, a local day was cut at midnight UTC, and `top type=play` gave 400. [A323](A323.md) has the empty export.

**Cause.** A read without a minute went back to the rollup's newest release even if the rollup could not answer it, and did not if only a filter picked the rollup.

**Fix.** `NewestRelease` goes back only if the whole period lies between the rollup's releases. A listing's key is found from its filters first.

**Test.** `SlowRollupsIT`.

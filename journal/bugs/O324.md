# O324: an hourly rollup was refused for today, for a file of keys and with `--minute latest`

**Found by** a model that tested 4.0.0's answers on a real cluster, and had not written them.

**How it showed.** 400, "has no value at 01:24".

**Cause.** `get` named the cluster's latest minute, and a series went back to the rollup's release only without `to`.

**Fix.** `get` leaves the latest minute to the node, and a `to` in the future counts as none.

**Test.** `SlowRollupsIT.soIsOneThatIsAskedUpToTheLatestMinuteOrBeyond`.

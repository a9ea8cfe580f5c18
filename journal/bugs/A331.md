# A331: an hourly rollup's count depended on the period beside it

**Found by** a model that tested 4.0.0's answers on a real cluster, and had not written them.

**How it showed.** An artist's count at 01:59 was 1,000 alone and 400 with `since=30m`.

**Cause.** The tracks stood in for the total whenever they had to for the change.

**Fix.** `Naming.ofTotals` looks at the total's own minute, and a `Bridge` gives the change.

**Test.** `SlowRollupsIT.aCountDoesNotDependOnThePeriodBesideIt`.

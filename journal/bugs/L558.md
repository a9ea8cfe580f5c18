# L558: draining nodes left before they had handed a day's end back

**Found by** a model that tested the fixes of recoveries, and had not written them.

**How it showed.** They returned with the only copies of a cut-off release, and were removed 2 s later.

**Cause.** Nothing in [L29](L29.md)'s second fix held a drain.

**Fix.** While a day has a cut-off end, a draining node that is up keeps each shard until it has passed that end on, or found that it lacks it.

**Cost.** Such a drain takes seconds longer.

**Test.** `HandoverTest.aNodeHoldsItsDrainUpUntilItHasPassedSuchAnEndOn`.

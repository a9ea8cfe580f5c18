# H17: a slow catch-up held up the day's plan

**Found by** reading, and then shown on three slowed nodes that had been down until after midnight.

**How it showed.** Every event got `retry` until the releases had caught up with 22:55.

**Cause.** The plan's 10 s of patience started again with each release on the way.

**Fix.** On the real clock it starts again only once, when the release of 22:55 comes. A test clock keeps the old rule: it may jump by hours, no live events wait, and a replay must not depend on the machine's speed.
In the same case, verdicts came 17 s after the controller answered, when the releases had reached 10:11.

**Cost.** If catching up with 22:55 takes over 10 s after such an outage, the new day keeps the old caps and has no known keys.

**Tests.** `CapPlannerTest.aSlowCatchUpDoesNotHoldUpADayThatHasBegun`, and its twin in `KnownKeysPlannerTest`.

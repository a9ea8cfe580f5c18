# N11: one read's luck decided a day's known keys and caps

**Found by** reading.

**How it showed.** If the release of 22:55 was late or unreadable for 10 s at 23:00 UTC, the next day kept the old caps and had no known keys, which analysts can see.

**Cause.** Both planners gave up after 10 s, though the plan is not needed for another hour.

**Fix.** They keep trying until 23:50, ever more rarely. Only an outage of those 50 minutes now changes a plan, and that shows in the releases anyway.
Waiting for ever is no way out, since a day takes no events without its plan: see [H17](H17.md).

**Cost.** During such a fault the plan is frozen up to 50 minutes later.

**Tests.** `CapPlannerTest` and `KnownKeysPlannerTest`. On five nodes, two were down for 25 s after the clock had passed 23:00: the next day had known keys, and before the fix it had none.

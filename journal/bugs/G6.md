# G6: a delayed feed read as a rise

**Found by** a model that tried the product as a customer and had not written it.

**How it showed.** A flat track's events from 05:15 to 06:05 were delivered at 06:05. The two hours read 1,500 and 10,500 for 6,000 each, and movers said `moved: true`.

**Cause.** Events count when they arrive, and nothing published said how late they were.

**Fix.** Days of estimator version 4 measure delays with 0.4% of the budget. Every row with a period has `delayed` and `delayed_as_of`, and a marked mover's `moved` is null.
[The design](../delayed-periods.md) has the options and the limits.

**Tests.** `DelayedFeedIT` on a real node, `DelayedPeriodsTest` for each kind of read under real noise, `DelayedEventsTest`, `DelaySampleTest`, and the audit's planted bug in `AuditTest`.

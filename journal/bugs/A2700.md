# A2700: a late backlog left its hour unmarked

**Found by** a model tester of 6.0.0.

**How it showed.** A feed was down from 03:00 to 03:15, and sent its backlog at 21:00. The hour read 3,000 for 4,000, `good`, and `fell`.

**Cause.** A long delay class is up to eight hours wide, and its arrivals were spread evenly over those hours.

**Fix.** `BacklogShare` reads such a class hour by hour. What stands out from its usual rate is a backlog, and counts whole for every period that it may be from. The rest is spread as before. Counting all of it whole would mark every hour of a service whose phones sync late.

**Cost.** A backlog also marks up to eight hours around its own that lost nothing, and those have no ratio or verdict. Only tallies by the events' own hour could tell them apart. A period's read takes up to 24 more minutes of each class. A backlog that is sent evenly over many hours still passes for a trickle.

**Tests.** `BacklogShareTest`, `DelayedPeriodsTest`.

# A910: after a producer's outage, a total that lacked its events was called good

**Found by** a model that tried 5.0.0 as a new user would.

**How it showed.** One region was held back for three hours. Most of its backlog was refused as `late`, `send` exited with 0, and a track read 442 (433 to 458, `good`) for 559.

**Cause.** The default lateness was an hour. One number did two jobs: it said when a day's listeners are erased, and which events are too old. Only the first needs a limit.

**Options.**

| Option | Why not |
|---|---|
| A default of 24h | It keeps two days of listeners in memory and on disk, and erases them a day late. |
| Keep the hour for the day's first five minutes, whose events may have arrived yesterday | Not needed. An early event counts in its own minute, so its id is among its own day's. |
| Mark figures from the exact totals of `late` verdicts | They are not private: one listener's events could set a mark that analysts see. |
| Measure late refusals privately | Not built. A late event has no charge and no remembered id, so it would need a cap, ids and budget of its own, in the judge's hot path. |

**Fix.** `time.lateness = "day"` is the default. The horizon, and with it erasure and memory, is that of an hour. `Standing.isLate` also accepts events of the open day, unless the replica has erased that day early.
A cluster of 5.0.0 cannot tell a chosen hour from the default, so it keeps the hour until its settings are applied again after the upgrade.

What is refused all the same, after an outage across midnight, raises `EventsRefusedAsLate` and fails `send`. The operator's `admin incident add` then marks the figures `incomplete`.
Until that is done they can still read `good`.

**Twin.** The mark `delayed` now sums up to 14 delay classes where it summed 5, and their noise would have hidden short delays. So the usual classes are tested alone, and then with the long ones.
Two tests give noise two chances: about one period in 8,000 where it was one in 16,000, by calculation.

**Tests.** `WholeDayTest` resends every event at every step over three midnights. `JudgingTest` and the simulation run whole days beside plain ones. `IncompleteFiguresTest`, `IncidentsTest`, `DelayedFeedIT`, `deploy/alerts-test.yml`.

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

**Still open: a mark without an operator.** These designs were worked out against the proof and the code, and none was built.

| Design | Why not |
|---|---|
| A high threshold on the exact `late` totals, in the cluster or in `send` | The adversary of the proof chooses the other listeners' events, and can leave the target's to tip it. One listener can also send any number of late events. |
| A noisy count of late listeners, from a bitmap of their hashes | One bit each bounds it without state, but gives no region or time. It could only mark whole days for everyone, and could not tell one region's outage from a day's offline phones. |
| One sampled late event for each listener, by region and age, in the ledger | It can be made private. But it needs a new effect, which the copies' audit must check, reserved keys, a share of the budget and a new step in the proof, and a failed audit halts the cluster. That was too much just before a release. |
| A hole in a region's published tallies | It costs no budget. But one of four producers that is down looks like a holiday, and a first day has nothing to compare with. |
| The connector says from when to when it was behind | It follows from clocks alone, so the proof stands. It needs a time in each bookmark, and the right of ingest tokens to add incidents. It misses outages upstream of Kafka, and every other producer. |

Any count of `late` verdicts has one more fault. A day's ids are erased an hour after its end, so from then on a harmless resend of counted events is `late` too, and the cluster cannot tell it from a loss.
Such a count would mark complete days. Only the producer knows, so the connector's statement is the design to build first, and the ledger's sample the one that would cover all producers.

**Twin.** The mark `delayed` now sums up to 14 delay classes where it summed 5, and their noise would have hidden short delays. So the usual classes are tested alone, and then with the long ones.
Two tests give noise two chances: about one period in 8,000 where it was one in 16,000, by calculation.

**Tests.** `WholeDayTest` resends every event at every step over three midnights. `JudgingTest` and the simulation run whole days beside plain ones. `IncompleteFiguresTest`, `IncidentsTest`, `DelayedFeedIT`, `deploy/alerts-test.yml`.
`DelayedFeedIT.aTotalWhoseBacklogWasRefusedIsMarkedWithoutAnOperator` is expected to fail.

## In 7.0.0

Producers now send [watermarks](../watermarks.md), and the cluster marks what turns late before a known source has passed it. That covers the Kafka connector, the Java client and `send` of a pipe.

**Still open.** The case that first showed the bug in 6.0.0 sends each hour, and then the backlog, as a file of its own. The cluster sees the same runs of `send` whether or not a second producer is down, and only the events differ.
So no mark that is independent of events can appear there, and the same holds for the expected failure above, whose client runs all along. Only the ledger's private sample of late events would cover them. It has not been built.

**Tests.** `SourceWatchTest`, `TopicBacklogTest`, `ConnectorIT.theTimeThatAStoppedConnectorHasLetTurnLateIsMarkedEvenIfNobodyListened`, and `DelayedFeedIT.aPipeThatIsKilledHasItsEveningMarkedButProducersThatRunOrEndHaveNot`, which is that case with a producer that the cluster can know.

# A84: kept shares of another audience gave wrong estimates

**Found by** the first run of `bench/run replayed-rollups`. No release had the bug.

**How it showed.** With 4,000 listeners under Tidewell's example, the three largest labels' estimates were 32% low on average, and outside their intervals.

**Cause.** A daily rollup's table goes by a key's count, and was applied to every day, however unlike the one that it was measured on.

**Fix.** `kept_under.events` names that day's events. A day whose tallies differ from them by more than a factor of 1.25 has only counts.

**Still open: habits that change while the events stay the same.** No reading of the published values can notice that. Listeners who play as many different tracks as before, but all of one artist, leave the main key's tallies as they were.
And that artist's count is the same as if more people had played her less. It takes [tallies of the rollup's own](../daily-estimates.md#designs), which change the mechanism and its proof, and have not been built.

For 6.0.0 this was looked at again, and left. The budget already sets a share aside for such tallies. But a daily rollup judges an event apart from the main key, so sampling its refusals once each needs ids, samples and
followers' checks of its own in the ledger, which was being rebuilt at the time. They would show only a change in a whole class of keys. Dating the table bounds its age but not its error, and each new measurement costs a day's budget.

**On traffic that the tables were not fitted to.** The example's tables come from seed 1 of `tidewell-fans`. These are the weeks inside their intervals, from one run each of
`bench/run questions --region-events 0 --seed 3 --listeners 15000`, with the number of keys in brackets.

| Traffic | Small artists | Small labels | Large artists | Giant artists, and larger labels |
|---|---|---|---|---|
| `--shape fans`: another catalogue and taste, the same events | 98.7% (172) | 94.0% (10) | 100% (21) | 100% (34) |
| `--events-per-listener 3100`: 23% more, which the factor of 1.25 lets pass | 91.2% (215) | 92.2% (19) | **69.0%** (29) | 100% (50) |

So heavier listening within that factor is a second way to miss: the large artists read 5.7% low at the median. Unlike a change of habits, it shows in the day's events.
One change let the interval allow for the caps having refused all events that the day has more, or all that it lacks. The second run then read 97.7, 100, 100 and 100%, though it was given the true ratio of events.
**That change (6910cc36) was taken back.** The product estimates the ratio from a random sample, so a day just like the measured one was widened too, by 3% in one run, and `CatalogueRollupsIT` came to depend on its secret.
Widening only the upper end, or only by what the estimate's own interval cannot explain, has not been tried.

**Tests.** `DailyEstimatorTest.anIntervalHoldsOnceListenersStayWithOneArtist` is expected to fail. The fix has `CatalogueRollupsIT.keptSharesOfADayWithTwiceTheEventsGiveNoEstimateJustAsNoneDo`.

## In 7.0.0

**Heavier listening.** `DailyEstimator.growth` is the day's events over the table's, less 0.05 for the sample's error, and at least 1. Only the upper end is multiplied by it, and only under version 7 of the estimator.
Test: `DailyEstimatorTest.heavierListeningWidensOnlyTheUpperEnd`, with 22% more events. The weeks of the table above were not run again.

**Habits.** A daily rollup with kept shares has [refused listeners](../refused-listeners.md). 64,000 plays that read 32,000 to 36,714 now read "at least 32,000", and the control 64,000 to 73,428.
The expected failure gave the estimator only a count, so no fix could pass it. `anIntervalHoldsOrEndsOnceListenersStayWithOneArtist` replaces it, and goes through the real caps and noise.

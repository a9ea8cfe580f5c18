# A14: estimates many times too low, with no flag

**Found by** models that reviewed the estimator and had not written it.

**How it showed.** 1,000 listeners of 2,016 plays gave an estimate of about a twentieth of the raw count, unflagged. With 8,000 plays each even the upper end was too low. So it is for a key that bots loop.

**Cause.** The estimator assumed light listening until the tallies proved otherwise, and a small audience's tallies prove nothing.

**Fix.** Version 3 of the estimator shows a value only if the tallies rule out that it is several times off, for the day and for each period. Otherwise it is `saturated` and null. It reads nothing new.
Days of versions 1 and 2 keep their figures, which `FirstEstimatorTest` and `SecondEstimatorTest` hold against hashes from the releases.

**No fix is possible for a few bots.** Take a day, and the same day with one more listener who plays a key a million times. The published values of both are nearly alike: at the default budget, what happens
on 95% of the second days happens on about 90% of the first. An estimator that flags the looped key, or whose interval reaches it, therefore does so for nine in ten ordinary keys. Where bots make most of the events, every key is flagged ([A40](A40.md)).
Defining the estimate as that of each listener's first so many plays would be a weaker promise under the same name, so it was not done.

**Checked by** a model that had not written that argument. It holds for any estimator, since it uses only the guarantee. It does not cover many bots, whose refusals the tallies do show, but never by key:
500 bots add the same counted events to their key as 500 fans. So the looped key's interval could only reach its raw count if that of every key of its size did. It is now a [stated limit](../../docs/internals/accuracy.md#what-no-interval-covers).

**Cost.** Light small audiences cannot be told from heavy ones, so they lose their estimates too: 94% of a day's readings with 15,000 listeners of 20 events, 11% with 92 events, and 3% with 90,000 listeners of 20.
Their movers are null as well.

**Failed attempt.** Trusting the activity levels to rule heavy listening out kept more estimates. But they lag, and 4,000 heavy listeners' early hours were shown at a twelfth.

**Test.** `EstimateErrorsTest`, on twelve draws that nothing was fitted to; `EstimatesIT`; the dashboard's `names.test.js`.

## Crowds of fans, in 7.0.0

**Found by** a second reading of the argument above, which holds for bots but not for a crowd. 1,000 fans' 15,000 plays read 6,120 (5,821 to 7,820).

**Fix.** [Refused listeners by key](../refused-listeners.md), on days of the estimator's version 7. That track now reads "at least 5,924", and its control 15,095.

**Tests.** `RefusedCrowdTest`, `RefusedCrowdsTest`, `RefusedListenersTest`, `SkipRateIT`. The old expected failure had one bot in a sample, who stood for 500. It failed before, and passes now.

**Still open.** A crowd of which under about 300 are drawn is lost in the noise. `RefusedCrowdTest.soHasThatOfACrowdThatTheNoiseHides` has 150 fans, and is expected to fail. Four times the share would halve that number, for 3% more noise on every count.

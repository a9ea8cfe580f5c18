# A72: where listeners stop early, timed keys missed their intervals

**The fix below was withdrawn,** since it changed version 3 of the estimator, under which days have been published.

**Found by** a model that tried to break the fix of [A63](A63.md), and had not written it. That entry had suspected it.

**How it showed.** In a `replay` of four hours of events, a key of the last hour was 4,088 (3,178 to 4,627) for 5,920. It lay above its interval in all 9 readings from 08:00 on. A steady key held.
On simulated days of four hours, a key of the first or last hour missed in about 70% of the readings.

**Cause.** Once nobody had played in the later half of the day so far, `Rhythm` took every key for steady.

**Fix.** An interval then allows any ratio from none to six times the group's. A single burst has no earlier and later keys, so it is left as it was: the estimator reads the tallies at four more minutes to tell one.
Values are unchanged. In the same replay, no reading missed.

**Cost.** On such a day a steady key's interval is wider: 6,222 to 15,866 for 8,099, where it was 6,269 to 9,112. Where over half is refused, estimates are null.

Listeners who all play within one eighth of the day so far pass for a burst. On simulated days of two hours, no key missed in over 5% of its readings.

**Failed attempt.** Taking only the day's first hour for a burst made the estimates of `ForecastTest` null, which are right.

**Test.** `EstimateErrorsTest.timedKeysStayInTheirIntervalsWhereTheListenersStopEarly`, all of whose cases fail without the fix.

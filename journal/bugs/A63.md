# A63: on a day that began late, timed keys missed their intervals

**Found by** a model that tested the fixes of [A41](A41.md) and [A42](A42.md), and had not written them. It showed before those too.

**How it showed.** A cluster was created at 13:00. A key of the last three hours lay above its interval in 9 of 9 readings: 10,010 (9,057 to 11,339) for 14,722. A key of the first hour lay below in half. Steady keys held.

**Cause.** The estimator counted its halves from midnight, so the earlier half was empty, and `Rhythm` then took every key for steady. Its anchors, its last eighth and the pace that it expects counted from midnight too.

**Fix.** `Landmarks` counts all of those from the day's first minute. That minute is stored with the day and outlives every restore ([A1](A1.md)), and the node that is asked sends it to the counters with each scan.
Days of 1.0.0 and 2.0.0 still count from midnight. A region in which nobody played in the later half no longer takes everyone's refusals there for a sign that its counts have frozen.

**Its twin.** A day can also begin on time and get its first listeners hours later. With 600 events each from 13:00, an evening key was shown at a third of its raw count, outside its interval in every reading.
Nothing stored says when they came. So while the earlier half holds under a twentieth of a group's counted events, an interval allows any refused share from none to that of the last hour. A single burst of events is left as it was.

On a node created at 13:00, an evening key and one of the first hour had missed in all 8 readings each. Now none misses, and 3 are null. On one created at midnight all 16 had missed too, and are null.
On twelve fresh draws of each simulated day, no key's total missed in more than 4% of the readings that were shown.

**Cost.** None on a day that began late. While a day's earlier half is empty, a steady key's interval is as wide as its count, not a fifth of it, and with 600 events each half of its readings are null.

**Later.** With listeners from 19:10, the change of a key of their first hour lay below its interval in 123 of 468 simulated readings. It now reaches down to no refusals, as a total does, and 1 misses
(`theChangeOfAKeyOfTheFirstListenersStaysInItsInterval`). [A72](A72.md) and [A73](A73.md) are two more twins.

**Left.** With 2,016 events each from 19:10, a key of 21:00 to 22:00 is shown in 35 of 312 readings. Those lie within the interval, but are over twice off. `aTimedKeyOfHeavyListenersWhoCameLateIsCloseOrFlagged` is expected to fail.

**Failed attempts.** Widening wherever either half is thin, bursts included, made the estimates of `EstimatesIT` and `ForecastTest` null, which are right. Lowering the middle's ratio with the earlier half's share changed nothing.

**Tests.** `EstimateErrorsTest`: `timedKeysStayInTheirIntervalsOnADayThatBeganLate` and `timedKeysStayInTheirIntervalsWhereTheFirstListenersComeHoursIntoTheDay`, all of whose cases fail without the fix. `EstimatorTest.aDayThatBeganLateIsDividedFromItsFirstMinute`.

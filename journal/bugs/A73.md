# A73: soon after heavy listeners came, a key of one hour lay below its interval

**The fix below was withdrawn,** since it changed version 3 of the estimator, under which days have been published.

**Found by** a model that tried to break the fix of [A63](A63.md), and had not written it. It was shown in simulated days only.

**How it showed.** Listeners of 2,016 events came at 11:00. A key of their first hour lay below its interval in 109 of the 288 readings that were shown.
With listeners from 07:00, a key of 09:00 to 10:00 did in 59 of 108.

**Cause.** The ratio rises steeply in their first hours. A63's widening ended as soon as the earlier half held a twentieth of the counted events, while the halfway minute still cut through the first hour.
And `Middle` let a key that was played just before halfway reach down only to the ratio after halfway.

**Fix.** The widening lasts until somebody had played half an hour before halfway, and `Middle` reaches down to that half hour's ratio. The first key then missed in 2 of 180 readings, and the second in none of 79.

**Cost.** As those figures show, more of such keys' readings are null.

**Test.** `EstimateErrorsTest.aKeyOfOneHourStaysInItsIntervalSoonAfterHeavyListenersCame`, both of whose cases fail without the fix.

# A41: a key of one hour lies below its interval

**Found by** the model that fixed [A29](A29.md), in simulated days.

**How it showed.** With 2 million simulated listeners of 92 events, a key of the first hour lay below its interval in a quarter of the day's readings, and one of the hour after noon in two fifths.
On a node with 80,000 such listeners, two keys of an hour around noon did in 8 of 25 hourly readings: 23,258 (21,716 to 48,859) for 20,011. A steady key and one of the first hour held there in all 22.

**Cause,** from reading the code. `Rhythm` knows only in which half of the day so far a key was played, and gives it that half's refused share. A key at the start of a half has lost less.
The lower end allows for that only in the earlier half, and only just.

**Fix.** The estimator reads the tallies at one more minute, which gives the ratio where the halves meet. The interval of a key that leans to either half reaches to that ratio, in totals and in changes.
For an early key it also allows that nothing which was carried forward from the anchor is real: that was the first hour's miss. Values are unchanged.

On twelve fresh draws with 92 events each, the first hour's key missed in 1% of the readings. On a node, the two keys around noon missed in none of their 25.

**Cost.** An evening key's interval on that day spans 37% of its count, where it was 30%. Steady keys' are unchanged.

**The rest.** New days use [version 4 of the estimator](../span-estimator.md), which scales each 32-minute span by its own refused share, and allows for a share that changes within a span. Days that version 3 published keep their figures.

**Test.** `EstimateErrorsTest.aKeyOfOneHourStaysInItsIntervalWhereNearlyAllIsRefused` and `whereTheCapsFitALargeKeyOfOneHourEndsWithinATenth`, which fails under version 3.

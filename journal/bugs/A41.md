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

**The rest.** While a key's hour lay across the halfway minute, its halves looked like a steady key's. Where over nine in ten events were refused, that put a fifth of the readings that were shown above the interval.
`Middle` now compares the key's last half hour before halfway with its group's, and the interval of one that was played far more then reaches to the ratio there. That value takes the place of one that was read twice, so rows are no larger.
A key that had just begun also missed, since the ratio rises within the last eighth of the day. The upper end now carries that rise on to the present minute.

On twelve fresh draws with 2,016 and 3,240 events each, no key of one hour lay above its interval, where up to three quarters of a key's readings had. At most 8% lay below. Values are unchanged.
It costs an evening key's interval another 4% of its count on a day of 92 events each.

**Left.** A value that is shown can be 2.3 times too low, within its interval, which the rule of a third allows. With 400 events each, a key of 09:00 to 10:00 is so in 9% of its readings, and above its interval in 4%.

**Failed attempts.** Taking the earlier half's ratio for the edge made every evening key of a heavy day null. Letting the upper end keep the group's ratio changed nothing.
Raising every early key's upper end to the whole of the middle's ratio held the key of 09:00, but put a night key's at 2.3 times its raw count, which `EstimatorTest` forbids.

**Tests.** `EstimateErrorsTest.aKeyOfOneHourStaysInItsInterval`, six of whose eight cases fail without the first fix, and `aKeyOfOneHourStaysInItsIntervalWhereNearlyAllIsRefused`, whose three fail without the second.

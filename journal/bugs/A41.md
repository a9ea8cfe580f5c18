# A41: a key of one hour lies below its interval

**Open. Found by** the model that fixed [A29](A29.md), in simulated days.

**How it showed.** With 2 million simulated listeners of 92 events, a key of the first hour lay below its interval in a quarter of the day's readings, and one of the hour after noon in two fifths.
On a node with 80,000 such listeners, two keys of an hour around noon did in 8 of 25 hourly readings: 23,258 (21,716 to 48,859) for 20,011. A steady key and one of the first hour held there in all 22.

**Cause,** from reading the code. `Rhythm` knows only in which half of the day so far a key was played, and gives it that half's refused share. A key at the start of a half has lost less.
The lower end allows for that only in the earlier half, and only just.

**Test.** `EstimateErrorsTest.aKeyOfTheFirstHourStaysInItsInterval` and `aKeyOfOneHourAtNoonStaysInItsInterval` are expected to fail.

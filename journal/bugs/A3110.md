# A3110: with prices, albums still miss their intervals in a rollup

**Found by** a model tester of [A2712](A2712.md)'s fix.

**Promise.** `estimate_low` to `estimate_high` is a 95% interval for the raw count (`reference/http-api.md`).

**Steps.** Add the rollup `["track"]`, and keep the default caps. On two days, let 40,000 listeners play about 45 tracks each, a tenth of them mostly whole albums. Epsilon is 20. Sum each of 50 albums worldwide.

**Expected and got.** About 1 in 20 misses. On the day with prices, 26 to 39 of 50 lay above their interval, in 3 of 3 runs: 5,113 plays read 3,852 to 4,612. In two runs, 13 and 23 steady albums also `moved`. The same albums' sums in one region held.
**Control.** With `caps.prices = false`, 1 of 50 missed.

**Cause.** A minutely rollup sees only the events that the main key counted, so it loses what the prices refuse. But `SpanEstimator` asks `DearListening` with the key's own price, and a rollup's key has none.

**Idea for the fix.** On a day with prices, let a minutely rollup's upper end allow for the dearest price, or for that of its track's main keys. Give `PlannedHabitsTest` a rollup.

**Fix.** On a priced day, version 7 of the estimator takes every key of a minutely rollup for one of price 2 (`DearListening.stepBehind`). That widens those keys' upper ends, giants' too.

**Test.** `AlbumListeningTest.onAPricedDayARollupsUpperEndsAllowForTheMainKeysPrices`. The script passes, with 0 of 50 albums above their interval.

**Cost.** In the tester's run every worldwide row of a priced day read `rough`. A hit with 13,637 plays read 13,054 to 20,188, where it reached to 15,100. A count of refusals by key would narrow that again.

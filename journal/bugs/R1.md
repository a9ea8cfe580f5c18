# R1: a new rollup stopped changes of the main key

**Found by** a model that tested the analysts' reads and had not written them.


**How it showed.** After a rollup was added, every change, riser, mover and weekly series across that midnight gave 400, for good.

**Cause.** A period demanded the same list of keys on all its days, because keys were encoded once, with one day's key index.

**Fix.** `DayKeys.recode` encodes a key for each day by its fields, and listings make a filter for each day. Only a day that lacks the key itself is refused.

**Tests.** `ChangedKeysTest.aNewRollupEndsNoChangeOfTheMainKey` and `aRollupIsFollowedToItsPlaceOnEachDay`.

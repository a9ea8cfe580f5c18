# A3113: listeners that doubled `fell`

**Found by** a model tester of [A2707](A2707.md)'s fix.

**Promise.** `movement_low` and `movement_high` are the difference's 95% interval, and at most 1 in 20 verdicts is chance (`reference/http-api.md`).

**Steps.** A daily rollup by artist has `per_key = 1` and 20 points. An artist has 1,000 listeners on one day. On the next she has 2,000, of whom three quarters first hear 25 other artists.

**Expected and got.** `rose`, or no verdict. The movement is -500 to -500, `fell`, and no note names the caps, in 2 of 2 runs. The second day itself reads 500 to 500, `good`. **Control.** If they hear only her, it is 1,000.

**Cause.** `Movers.mover` still subtracts counts after the caps if they are of listeners, and says that they are not saturated. A ratio of the same counts is withheld, because "nothing measures how many listeners the caps leave out".

**Idea for the fix.** Give such a movement `Gap.UNMEASURED_CAPS`. At least, let tables say that listeners past the caps are left out.

Open.

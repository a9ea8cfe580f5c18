# R29: reads slow down with the day's salts

Open. A model that tried to break the fix of [N5](N5.md), and had not written it, showed it on real nodes. That file has the figures.

**Cause.** Each value's noise walks through all of its day's salts, and reads' time limits are fixed.

**Not tried.** Cutting a read into pieces by keys times salts, and keeping a leader's tag through a planned hand-over.

**Test.** `SaltedNoiseTest.aValueTakesLittleMoreWorkOnADayOfManySalts`, which is expected to fail.

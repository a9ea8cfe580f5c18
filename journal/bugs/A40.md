# A40: a looped key is shown although bots make most of the day's events

**Found by** the model that worked on [A24](A24.md), in simulated days.

**How it showed.** With one listener in 40 looping a key 5,000 times, that key was shown, far too low, in 44% of the day's readings.

**Cause.** Bots use up `per_key` in their first minutes, so their key looks like one of the night, which has lost nothing. Only keys that are scaled up were flagged.

**Fix.** Where over half of all events were refused on keys that cannot be named, every key is saturated, unless its own count explains them. With fewer bots it is still [A14](A14.md).

**Test.** `EstimateErrorsTest.aLoopedKeyIsFlaggedAllDayWhereBotsMakeMostOfTheEvents`.

# O2207: after a day of `lookups = "listed"`, the plan was 50 minutes late

**Found by** a model tester of 6.0.0.

**How it showed.** Each draft of the known keys failed, and at 23:50 the day was planned without any.

**Cause.** `KnownKeys.lookUp` checked only the new day's settings, and asked for unlisted keys of a day that hides them.

**Fix.** Nothing is looked up in such a day.

**Test.** `LookUpsTest.nothingIsLookedUpInADayThatShowedOnlyListedKeys`.

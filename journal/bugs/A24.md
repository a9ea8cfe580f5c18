# A24: many bots inflate every other key's estimate

**Found by** the model that worked on [A14](A14.md), in simulated days.

**How it showed.** Where one listener in 40 looped a key 30,000 times, the other keys' estimates were nine times too high, unflagged and outside their intervals.

**Cause.** The tallies cannot say which keys the refused events were on, and the estimator spread them over all.

**Fix, in part.** The lower end now allows that the events of tiers which few listeners reach lie on other keys. Where that is half of an estimate, it is flagged: 92% of that day's readings.

**Left.** Early in the day, and with 1,000 to 5,000 plays each, so many bots look like heavy listeners. Other keys are then 1.25 to 2.1 times too high, mostly outside their intervals. A looser rule was not tried, as it
would also meet an honest heavy audience.

**Test.** `EstimateErrorsTest.manyBotsDoNotInflateTheOtherKeys`, and `someBotsLeaveTheOtherKeysInTheirIntervals`, which is expected to fail.

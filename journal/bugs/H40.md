# H40: the plan's patience ignored a long earliness

**Found by** a model that tried to break the fix of [N11](N11.md), and had not written it.

**How it showed.** With `time.earliness = "30m"` and releases stalled, tomorrow's events got `retry` until 23:50.

**Cause.** The plan waited until a fixed time.

**Fix.** It waits until five minutes before tomorrow's events may come.

**Test.** `CapPlannerTest.soTheyDoOnceTomorrowsEventsMayCome`.

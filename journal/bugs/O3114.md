# O3114: with a hint, an evening start halves the points

**Found by** a model tester of [O2101](O2101.md)'s fix.

**Promise.** "After a day on which the cluster, or its first traffic, began later than 06:00 UTC, they do not fall" (`reference/configuration.md`).

**Steps.** Make a cluster with `caps.expected_events = 60` on 5 March. Send its first events, of 20,000 listeners, on 6 March at 22:00.

**Expected and got.** The points stay at 370. They fall to 190, in 2 of 2 runs. **Control.** If the cluster is made on 6 March at 14:00, they stay.

**Cause.** `CapPlanner` asks whether the traffic began early only while the caps may rise, which they never do with a hint.

**Idea for the fix.** Always ask. A day with next to no morning is a poor measure whatever its caps.

**Fix.** No day is whole unless its traffic had begun in the morning.

**Test.** `CapPlannerTest.otherPointsStayAfterSuchADayToo`. The script passes.

**After the planner always asks.** The points still halved in 2 of 15 runs, with and without the hint. The morning's noisy listeners are held against 2% with no margin, so in a small audience noise alone can pass.

The tester then saw noise alone pass for a morning in 2 of 15 runs with 8,000 to 20,000 listeners. The morning must now stand three standard deviations clear (`CapChooserTest.noiseAloneDoesNotPassForAMorningsListeners`). Those runs were not repeated.

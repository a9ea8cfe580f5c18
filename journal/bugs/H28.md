# H28: splits on an abandoned day blocked moves until midnight

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** After `abandon-day` and `add-node`, a drain stood still, and `status --wait` failed with no problem named.

**Cause.** The planner ordered splits of the new, empty ledgers. A split happens as a minute ends, none ends before midnight, and a shard that waits to split cannot move.

**Fix.** No split is ordered until the first release after the abandoned day.

**Cost.** Nodes that join on that day get their full share of the ledgers some minutes after midnight.

**Test.** `PlannerTest.noSplitIsOrderedOnAnAbandonedDaySinceNoMinuteEnds`.

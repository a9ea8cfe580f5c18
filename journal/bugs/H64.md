# H64: a restarted newcomer with the longest log never stood

**Found by** the model that fixed [H58](H58.md), by reading Ratis, and shown in one process.

**How it showed.** All nodes restarted in mid-move, and only the newcomer had the newest entry. The others took their floor from it and waited behind their gates, for good.

**Cause.** Ratis starts no election timer for a replica that is not in both sets of voters, until a leader speaks to it. `Inbox.wake` stood in for that only when another replica asked for its vote, and none could.

**Fix.** `RatisInjector.letStandDuringChange` starts the timer of every voter of a change once its gate is open.

**Test.** `NewcomerStandsTest`. The model always let newcomers stand.

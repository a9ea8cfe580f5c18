# L11: a move that was called off deleted the only copies of published days

**Found by** a model that followed the runbook through disasters, and had not written it.

**How it showed.** Three nodes of six were lost and replaced. Their drains waited for a lost day while the cluster ran on. Then one healthy node was down
for 70 s, and a quarter of the counter shards had the days since on no disk.

**Cause.** A move that waited for a lost day kept its new copies as "arriving" for ever. One stuck arrival put the placement back to its members, the three
dead nodes, and every arriving copy was deleted. A twin: a drain in that state dropped the drained copy before its successor had begun.

**Fix.** A copy that has caught up becomes a member, and the silent nodes stay beside it as members that are leaving. Calling off touches only the stuck arrival,
and drops even that one only beside a member that reports all days whole.

**Cost.** While a shard lacks a day, every node that falls silent with a copy of it holds up its own drain, until it is back or given up.

**Tests.** `CounterPlannerTest`. `PlannerTest.aShardThatLostADay...` now finds the dead nodes among those that are leaving, where they were the only members.

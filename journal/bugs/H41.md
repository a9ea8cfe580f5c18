# H41: one slow clock and one restart put the cluster on the slow clock

Found by a model that tried to break the fix of L28 / N6, and had not written it. That fix brought it in; no release has it.

- **How it showed.** One of three clocks was an hour slow, and another node restarted. The cluster's time stayed an hour behind, no minute was published, and an expired token worked on all nodes.
- **Cause.** While the node was down, the agreed time was the lower of two. It made the slow node `BACKED` and the right one `LAPSED`, so the returning node's time was replaced by the slow one.
- **Fix.** An agreed time changes a node's standing only if most of the group's own times show it.
- **Cost.** A node whose time no majority has shown since it started does not hold back nodes that start ahead.
- **Tests.** `ClockLeapTest.aSlowClockHoldsNobodyBackOnce...`, for a restart and for a late start.

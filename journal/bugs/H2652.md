# H2652: with a day's state, a kill of all nodes stops events for minutes

**Found by** a study on nine and on 258 one-core servers, whose probes waited 130 and 174 s.

**Cause.** Opening a GB of slots took 11 processor-seconds, nearly all for replaying effects that no checkpoint had taken in. It got a fifth of the core, since counters, followed copies,
checks of files and the compilers all began at the same time.

**Fix.** A node keeps the tails and logs of what it should lead within what its processors replay in about three seconds. After a start, all work that no verdict needs waits for those shards.
[opening-slots.md](../opening-slots.md) has the profiles, the gains and the cost. [start.md](../start.md) has the part until the shards have leaders.

**Tests.** `StartBudgetTest`, `DayLayoutTest`, `LoadOrderTest`, `StarvedUpkeepTest`, `StateFilesTest`, `ProposerTest`, `FirstElectionTest`, `HeadStartTest`, `RecoveryTest`, `PlannerTest`.

# T2: checks that passed too easily

**Found by** a model that read the tests and the journal, and had not written them.

| Was | Is | Seen |
|---|---|---|
| In the simulation, any stall caught three planted safety bugs. | Each must break P2 or P4. The search goes on past seeds that only stall. | All three broke P2, on seeds 1, 1 and 8. |
| On real processes, any stall caught a missing ledger shard and a dropped row. | `status` must say that the rows do not add up. | Both are caught so. The checker now shows a stall first, since unanswered events had crowded it out. |
| On a day with known keys, any key could be listed below the floor from 2 standard deviations. | Only a key whose values may all have been listed at 22:55 the day before: from 5.5 if it may have been itself, and else from 10. | `JudgeTest` |
| `retry` within 8 s was judged at 10 s. | At 8 s. It is still a target, and does not change the exit code. | `WatchedNodeTest` |

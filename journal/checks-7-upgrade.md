# Checks of 7.0.0's upgrade, store, write-offs and limit on intake

By a model that had not written these changes. All ran on real processes on one busy machine, with SeaweedFS as the store.

## The rolling upgrade from 6.0.0

Each run upgraded node by node, went back, upgraded again, finalized beside a paused node, and killed the controller's leader at midnight. On the way, two nodes were killed in place of a stop, a leader was paused for 8 s, and the store was down for 15 s.
The Java clients of both releases sent 2,000 events a second each, beside two HTTP producers that also sent old, early and repeated events. The counts were exact, on a test clock at eight times the real pace.

| Nodes | Also, while both releases ran | Restarts | Acknowledged events | Reads during the run | Counts checked | Wrong |
|---|---|---|---|---|---|---|
| 3 | The next day's plan | 10 | 1,021,000 | 2,161 | 1,232 | 0 |
| 4 | A midnight and a move of the store | 14 | 1,412,060 | 3,022 | 24,272 | 0 |
| 3 | The same, with the mends of H3090 and L3091 | 11 | 1,164,600 | 2,596 | 24,272 | 0 |

Every minute of 16 keys was compared with the verdicts, and so was every read. No event had two minutes, and `latest` never went back. In each run, 300 answers were read again with every field the same.
Then every machine was lost and recovered from the store, and all those counts were checked once more.

## The limit on intake

Three nodes, with 40,000 events a second on a fixed set of keys unless the row says otherwise.

| Case | Result |
|---|---|
| All are nearly full, and one is killed | Events go on after the failover. With a midnight as well, they waited 8 s. |
| One is full, and the other two are large | Events go on. |
| The same, and a large one is killed | All events stop, 3 of 3 times, where 6.0.0 goes on: [H3094](bugs/H3094.md). Since its mend, `status` says so. |
| New keys until all are full, then a kill of all | No further event is acknowledged, and releases go on. A fourth node ends the wait within 17 s, and the counts are exact. |
| The store and one node are down for 40 s, at 20,000 a second | Events go on at that rate, and the counts are exact. |

## The store and halts

These held, once each:

- A store that takes 3 s for every request moves no lead, also after a kill of all nodes.
- Three upgraded nodes were put back to before a move of the store, and their epsilon was lowered during the halt. A revoked token read nothing. `recover` brought back five minutes, the new store and an incident, and kept the smaller epsilon.
- A store that was lost during a restart, and one that was lost with every machine, could be replaced as the messages say.
- A replaced site refuses `skip-store-check` and `recover`. After `take-over-store` it halts as rolled back, and publishes none of its successor's minutes. That is so before and after `finalize`.
- The scripts of L3001, H2503 and L2800 pass, and so does the control of L2902.

Found: [H3090](bugs/H3090.md), [L3091](bugs/L3091.md), [O3092](bugs/O3092.md) and [O3093](bugs/O3093.md). The scripts of all but O3092 pass after their mends.

## Write-offs

On five nodes, `send` and the Python client each waited with 60,000 events for a lost shard, and the written-off nodes returned right after the order. After `declare-lost` both counts were exact. After `abandon-day` neither called an event counted.

## Not run

Cells, a zone's outage, small disks (H2603), events far ahead (H2602), a cut-off end (L2900), and the connector through a write-off.

# H95: leads went back and forth when every node's memory was nearly full

**Found by** runs with too little memory. On six real machines, one node gave all seven of its leads to one other within 20 ms.

| Cause, found by reading | Fix | Test |
|---|---|---|
| Open slots counted as memory in use. When they or the heap overshot for a moment, the node was "full" and gave up every lead. | What slots have taken of the margin counts as free, since they give it back. | `CapacityTest` |
| A heap grows by up to 500 MB of garbage before its first full collection, and the controller moved a lead for a gap of 1.25 leads. | A node collects before its leaders' slots take turns. Between two nodes that are both short, the gap must be 2.5 leads. | `LeadPlannerTest` |
| A lead returned only to a node with room, so leads stayed uneven while all were short. | It also returns to a node that is less short. | `LeadPlannerTest` |
| Once a queue was a quarter full, every listener got 200 events a second, however many were as busy. A backlog of a few listeners then took minutes. | A listener may also have a 32nd of all events. | `ProposerTest` |

The last cause fits the wait of 184 s that was seen, but that run was not repeated.

**In 7.0.0** the limits of the heap [add up to less than the whole](../heap-budget.md), which `HeapSharesTest`, `AdmissionTest` and `LruCacheTest` show. The counters' journal and archives claim their room on the disk (`MinuteFileTest`),
and the rows of a withheld release are limited (`CounterRoomTest`).

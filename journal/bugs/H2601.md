# H2601: a larger node acknowledged keys until its peers' counters failed

**Found by** a model tester of 6.0.0.

**How it showed.** Two nodes of 1 GiB were full, and handed their shards to one of 4 GiB, which took all events. The two nodes' counters failed, and releases stayed withheld. Three full nodes that were restarted did the same while their counters loaded.

**Cause.** A leader asked only its own node's memory, and a node that had just started seemed empty.

**Fix.**

- `CounterRoom`, on the controller's leader, works out from the nodes' reports how many rows the counter shard with the least room can still take. That is none while two of its copies are on full nodes. See [H304](H304.md) for copies that are away.
- The answer to each heartbeat ends with that `RowAllowance`. 6.0.0 passes over it, so it needs no new level and no new message.
- `RememberedMemory` keeps in a file what the counters took. Until they have loaded, the node counts on that.

**Options that lost.** A field in the view would act only after `finalize`. Asking a ledger shard's own members would miss the counters of all other nodes.

**Costs and limits.** Two full nodes that share a counter shard stop all events, where others could go on before. A node of 6.0.0 neither sets the limit as the controller's leader, nor passes it on, nor obeys it.

**Tests.** `CounterRoomTest` (seeded), `RememberedMemoryTest`, `LedgerServiceTest.noMoreKeysAreAcknowledgedThanAbsentCountersHaveRoomForAndMinutesStillClose`.

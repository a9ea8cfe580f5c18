# H2602: events that were two minutes ahead ended every node

**Found by** a model tester of 6.0.0.

**How it showed.** Nodes of 4 GiB with 24 ledger copies got events from clocks that were two minutes fast, and exited with `OutOfMemoryError` within seconds of each other.

**Cause.** Each copy held up to 16 MiB of rows for later minutes, in arrays that double and never shrank. Nothing bounded their sum.

**Fix.** `HeapShares.rowsAhead` is for the whole node, and its copies divide it by their shares of the listeners. All copies hold the same rows, so a leader goes by the smallest heap among them, which the answers about room now tell.
The arrays are let go once their rows are cut. A node of 6.0.0 is asked and answered as before, and taken to be like the leader's.

**Cost.** Events that are ahead get `retry` sooner: a node of 4 GiB holds 64 MiB of their rows, where 24 copies held 384 MiB.

**Tests.** `LedgerServiceTest.eventsOfLaterMinutesWaitOnceTheirRowsFillTheirShareOfTheHeap`, `PeerCapacityTest`.

**The heap's budget.** `HeapShares` now has the limits of the ports, the ledgers, the shuffle, the counters, the HTTP lanes and the readers' caches. Those on the way of the Java client's events add up to 95% of the heap, and `HeapSharesTest` keeps them under it.
With HTTP and the readers' caches they come to 167%, which that test shows as an expected failure of H95. Mending that means cutting most shares by a third or more, which needs measurements of speed.

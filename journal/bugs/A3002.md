# A3002: a request in flight at `abandon-day` is told `counted` for dropped events of the next day

**Found by** a model that tested the start of 7.0.0, and had not written it. It is a gap in the mend of L1030, and a twin of A2906.

**Promise.** By the changelog of 6.0.0, an HTTP request that is in flight at `abandon-day` gets `retry` for the dropped events. `counted` means counted in the minute that the verdict names.

**Trigger, rare.** The order comes within `time.earliness` of midnight, while a request that has events of the next day waits for the lost shard.

**Steps.**

1. Start five nodes at 23:56 on a test clock, with `epsilon = 1e7`, and publish a minute. Kill two nodes of one ledger shard, but not the controller's leader. Move the clock to 23:58, and wait 65 s.
2. Post 1,000 events of different listeners, timed 00:01 of the next day, to a node that has had no request since. It holds the request for about 4 s.
3. After 1.5 s, post `{"day": "2026-03-06"}` to `/v1/admin/abandon-day`, which gives 200.
4. Read the request's answer. Start the two nodes, move the clock to 00:03, and read the key.

**Expected.** `retry` for every event, or a count that has the acknowledged ones.

**Got.** The answer comes 4 s after the order, with about 600 events `counted` in 00:01. That minute is published without them, on a day that was not abandoned, so no gap shows the loss and the producer does not send them again.

**How often.** 2 of 2. In the control the events are of 23:58, and none is acknowledged.

**Cause.** `IngestService.withdrawAbandoned` takes back only verdicts whose minute is before the new origin's first. An early event's minute is after it, but its rows lay in the old ledgers' `Outflow`, which the order has dropped.

Events of the next day that were acknowledged before the order are dropped in the same way. recovery.md allows that, but does not say that the order can take events from a day that goes on.

**Fix.** A write-off during a request withdraws all of its acknowledgements, whatever their minutes, as for [A2906](A2906.md). A needless `retry` is safe. The manual now names the next day's events.

**Test.** `EndedAccessTest.anAnswerAcknowledgesNothingOfADayThatWasAbandonedMeanwhile`, with an origin that begins before the event's minute.

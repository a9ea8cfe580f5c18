# A2906: long after `abandon-day`, the Java client said `counted` for events that the order had dropped

**Found by** a model tester of 6.0.0.

**How it showed.** A future waited for a lost shard until midnight, and then completed with 600 of 1,000 events `counted` in a minute that has no release.

**Cause.** A client keeps the sound shards' verdicts while it waits for the others, and nothing told it of a write-off. The same held after `declare-lost` ([L1030](L1030.md)), for `send`, the connector and the Python client.

**Fix.**

- The route tells: an abandonment replaces the shards' ids, and format 3 has the version of the last `declare-lost`. The Java client then turns the acknowledgements of its open futures into `retry`.
- A survivor may answer before the client has the new route. So a future that has waited 10 s completes only after one more fetch of it.
- `send` and the connector send those records again. If they had already let one go to save memory, it counts as unanswered, and its offset is not committed.
- HTTP answers have the header `Hushcount-Write-Offs`. When it changes during a call, the Python client sends the acknowledged events again.

**Options that lost.** Keeping acknowledged events for a resend would let a stuck shard fill the client's memory with the others' events. Noting each event's shard would spare the sound shards' verdicts after `declare-lost`, at a cost for every event.

**Costs and limits.** A Java program without a deadline can now get `RETRY`, also for events that count. A future that waited 10 s takes up to 0.4 s longer. Nodes of 6.0.0 do not tell of a `declare-lost`.

**Tests.** `DispatcherTest.noFutureThatOutlastsAWriteOffAcknowledgesADroppedEvent` (seeded), `UploaderTest.recordsThatAWriteOffMayHaveDroppedAreSentAgain`, and `test_acknowledged_events_are_sent_again_after_a_write_off` in Python.

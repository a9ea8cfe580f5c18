# N8: an expired day's exact rows stayed in ledgers' snapshots

**Found by** a model that tested the privacy promises and had not written the code.

**How it showed.** With `retention.days = 1` and quiet shards, a track that one listener had played once was in a snapshot's `.chunks` file 11 hours after its day gave 410.

**Cause.** A snapshot links to the outbox's segments, and nothing asked for another when a day expired. A quiet shard also kept the day in the segment that it was still filling.

**Fix.** That segment is ended when its first minute expires. Once the counters have saved its rows and it is trimmed, the outbox asks for a snapshot, which storing copies follow.

**Cost.** Up to one more snapshot a day for each copy, where days expire.

**Test.** `LedgerServiceTest.anExpiredDaysRowsLeaveTheSnapshot`.

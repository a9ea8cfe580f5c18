# H304: ledgers acknowledge more keys than stalled counters can hold

**Found by** a model that tested 4.0.0, and had not written it.

**How it showed.** Two of four nodes of 768 MiB were down while 5 million events brought 40 million keys. After their return, the counters failed for lack of memory, and releases stayed withheld until three nodes were added. Nothing was lost.

**Cause.** Intake stops when the counters' memory is full, but stalled counters take in no keys, so nothing bounds those that wait in the outboxes.

**Fix, in 7.0.0.** While two copies of a counter shard are down, loading or behind the releases, the ledgers may make only so many more rows as would fit if each were a new key. [H2601](H2601.md) has the mechanism. `status` says when that stops events.

**Cost.** Rows far outnumber keys, so at a peak this stops intake within a minute or two of losing two such nodes, where it went on until the disks were full.

**Left.** Counters that run but wait, for a store or a stuck ledger, set no limit, since that would end intake minutes into every outage of the store. By reading, a long wait can still overfill them. Nobody has shown that. Letting their tables spill to disk would mend it.

**Test.** `LedgerServiceTest.noMoreKeysAreAcknowledgedThanAbsentCountersHaveRoomForAndMinutesStillClose`. It replaces an expected failure that had no ledger, and that only spilling could have passed.

# H304: ledgers acknowledge more keys than stalled counters can hold (open)

**Found by** a model that tested 4.0.0, and had not written it.

**How it showed.** Two of four nodes of 768 MiB were down while 5 million events brought 40 million keys. After their return, the counters failed for lack of memory, and releases stayed withheld until three nodes were added. Nothing was lost.

**Cause.** Intake stops when the counters' memory is full, but stalled counters take in no keys, so nothing bounds those that wait in the outboxes.

**Not attempted.** Counting every waiting row as a new key would stop intake in most outages, since rows far outnumber keys. Letting the counters' tables spill to disk looks better.

**Test.** `LedgerServiceTest` has an expected failure for the counters' side.

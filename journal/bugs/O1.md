# O1: a second `abandon-day` on one day stopped the next day's releases

**Found by** a model that followed the runbook through disasters, and had not written it.

**How it showed.** The cluster halted again during an abandoned day, and was abandoned again. The next day's events were acknowledged, and no minute was published.

**Cause.** Both orders made new ledgers that begin at the same midnight. A counter compared only that minute, and went on waiting for the first order's ledgers.

**Fix.** It compares the whole origin. A ledger's copy needs no such change: the new ledgers have other ids, so the old copies are removed.

**Cost.** None.

**Test.** `RecoveryTest.aSecondAbandonmentOfOneDayLeadsToItsOwnLedgers`.

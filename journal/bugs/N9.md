# N9: a halted cluster erased no listeners

**Found by** a model that tested the privacy promises and had not written the code.

**How it showed.** A cluster that waited for `declare-moved` past midnight plus the lateness kept the listeners' hashes and events in its logs until the operator acted.

**Cause.** Erasing follows the ledger's own time, and a halted ledger logged nothing.

**Fix.** It logs the one seal that takes a day past the horizon. That is the entry that it would log first on going on, and the rows stay in its outbox, so `declare-moved` still loses nothing.

**The other half was not real.** [Full memory](../full-memory.md) lists as open that a storing copy keeps the end of a forgotten day. A snapshot's label has since come to name the last erasure,
and `SegmentErasureTest.aReplicaThatOnlyStoresErasesWhatItsLeaderErased` shows that the copy follows.

**What is left.** A shard without a leader logs nothing, so it erases once it has one, or when the day is abandoned.

**Cost.** None.

**Test.** `LedgerServiceTest.erasesListenersOnTimeWhileTheClusterIsHaltedAndKeepsTheirRows`.

# L480: a recovery applied a shorter retention too early

**Found by** a model that tested recoveries, and had not written them.

**How it showed.** The retention was cut after 23:00, every machine was lost, and the change was undone before its first day. Two days were already gone from the store.

**Cause.** Only the frozen plans remembered the longer retention, and they were lost.

**Fix.** A backup carries the former retention and its last day (`FormerRetention`). Until then the restore, the expiry and the store go by it.

**Cost.** Below level 5 a backup cannot carry it.

**Test.** `StoreOrdersTest.aRestoredShorterRetentionWaitsForItsFirstDay`.

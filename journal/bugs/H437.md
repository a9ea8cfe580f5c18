# H437: an invalid record beside an unused fallback stopped the connector

**Found by** a model that tested the fix of [L397](L397.md), and had not written it.

**How it showed.** The registry lacked the type of the region's fallback. One record had no user, and the connector failed at its offset at every start. 4.0.0 went on.

**Cause.** The reading without fallbacks was taken only if it gave an event.

**Fix.** It is also taken if it shows a fault that no fallback could mend.

**Cost.** None.

**Test.** `RegistryRecordsTest.aFallbackWhoseTypeTheRegistryLacksCostsOnlyTheRecordsThatReachIt`.

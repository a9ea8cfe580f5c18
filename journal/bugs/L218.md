# L218: the store could be removed while it had the only copy

**Found by** a model that tested backups and the object store, and had not written them.

**How it showed.** After `store.local_days` was taken out, the store's removal was accepted with 0 of 48 files back.

**Cause.** The order went by the days' marks, which are cleared before anything is fetched.

**Fix.** It needs a report, made under the present days, that some node has all days of each shard.

**Cost.** The removal waits while all nodes of a shard are down.

**Tests.** `StoreOrdersTest.theStoreGoesOnlyOnceTheNodesHaveReportedItsDaysBack`.

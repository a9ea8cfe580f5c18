# L213: a restored old day was deleted at once

**Found by** a model that tested backups and the object store, and had not written them.

**How it showed.** With `store.local_days` and a store that was gone, `restore` gave exit 0, and the node had 0 of 48 files.

**Cause.** The day stayed marked as offloaded, so its files counted as a cache. Only a round that reached the store cleared the mark.

**Fix.** Restoring a shard clears it, and so does taking the setting out.

**Cost.** With a sound store, such a day is read back again before it leaves.

**Tests.** `ObjectStoreIT.aDayThatHasLeftTheNodesIsBackedUpByHandAndRestoredWithoutTheStore`, `StoreOrdersTest`.

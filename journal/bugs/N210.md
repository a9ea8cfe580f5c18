# N210: a store that was added later was no witness after a total loss

**Found by** a model that tested backups and the object store, and had not written them.

**How it showed.** After a restore and a wrong `begin`, one listener had 240 plays counted before the loss and 240 after it, on one day.

**Cause.** The store is asked when a salt is drawn. The new cluster drew its salt under the first settings, which had no store.

**Fix.** A cluster that waits to begin draws no salt. Besides, each leader asks a store that is new to it, and halts if it has forgotten a release.

**Cost.** Releases do not wait for that second question, since a mistyped address would stop them. So a cluster that learns of its store only after a wrong `begin` may have published by then.

**Tests.** `StoreCheckTest`.

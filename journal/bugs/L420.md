# L420: after a rollback to before the store's removal, `recover` dropped the store

**Found by** a model that tested recoveries, and had not written them. 4.0.0 passes the same steps.

**How it showed.** A day that only the store held was given up, and gave 503.

**Cause.** Since S349, a removed store holds the settings that removed it. A restore took them unguarded.

**Fix.** Restored settings that name no store keep the present one. [H482](H482.md) narrowed that.

**Cost.** After such a recovery the cluster writes to that store until the operator removes it again. If restored settings name another store, `recover` [restores from both](O423.md).

**Test.** `StoreOrdersTest.restoredSettingsThatNameNoStoreKeepThePresentOne`.

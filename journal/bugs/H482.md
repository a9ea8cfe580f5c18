# H482: a removed store came back after a total loss

**Found by** a model that tested recoveries, and had not written them.

**How it showed.** The store of `init`'s settings had been shut down long before. After `recover` it was the witness again, so the next release was withheld.

**Cause.** [L420](L420.md)'s fix kept the present store whenever restored settings named none.

**Fix.** It stays only while a day has left the nodes. A removed store no longer gets the settings that removed it, so a restore from it still reaches its days.

**Cost.** A recovery from a removed store keeps that store, as under 4.0.0.

**Test.** `StoreOrdersTest.butOnlyWhileADayHasLeftTheNodes`.

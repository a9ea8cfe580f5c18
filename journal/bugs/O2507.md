# O2507: `give-up-days` did not let the cluster leave a lost store

**Found by** a model that tested the operator's tools of 6.0.0.

**How it showed.** With `store.local_days` and a bucket that was gone, a move was refused with the advice to give the days up. That order reported success and changed nothing.

**Cause.** It gives up only what the nodes miss, and they do not miss a day that was left to the store.

**Fix.** While a release waits for the store, an order that finds nothing to give up beside such days fails. It and the refused move name the steps that work.

**Rejected.** Giving those days up at once would let a script's `give-up-days` write off years during a short outage.

**Test.** `StoreOrdersTest.givingUpDaysThatOnlyTheStoreHasIsRefusedWithTheStepsThatWork`.

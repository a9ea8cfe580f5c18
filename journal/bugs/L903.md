# L903, L904: the store could move without a day

**Found by** a model that tested 5.0.0, and had not written it.

**How it showed.** L903: `store.local_days` was taken out, and the store was moved before the nodes had the days back. L904: a copy lacked one piece of a day that was neither the first nor the last. Both moves were accepted.

**Cause.** Removing the store asked the nodes which days they lack, while moving it went by the flag `offloaded`, which is cleared at once. And the search looked at the pieces of two days only, since an order cannot wait for years of days.

**Fix.** `StoreOrders.daysThatTheNodesLack` serves both orders. `StoreMove` looks for every piece of those days on a thread of its own. The order gets 503 meanwhile, and its repeat takes the finding, which holds for two minutes.

**Rejected.** Comparing one listing of both folders needs the former store, which may be the reason for the move.

**In 7.0.0** the search also reads every piece of those days, since one that the copying tool had damaged passed by its name and size. That costs one download of all the days that have left the nodes. The leader remembers which were sound, so the order can be repeated until it is done.

**Tests.** `StoreOrdersTest.anotherStoreMustHaveADayUntilTheNodesHaveReportedItBack`, and `StoreCareTest.anotherFolderMustHaveTheDaysThatHaveLeftTheNodes`, which leaves out each piece in turn.

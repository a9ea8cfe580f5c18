# L343: `store.url` could move to a folder that lacked the days which had left the nodes

**Found by** a model that tested recoveries, and had not written them.

**How it showed.** The change was accepted, and those days gave 503.

**Cause.** Only the store's removal was guarded.

**Fix.** The leader first looks into the new folder. Every offloaded day must be listed there, and the first and last with all their pieces.

**Cost.** The other days' pieces are checked only afterwards, one day a minute. Days that are on their way back to the nodes are not looked for, so that a lost store can be exchanged for a replica that lacks some.

**Tests.** `StoreCareTest.anotherFolderMustHaveTheDaysThatHaveLeftTheNodes`, `ObjectStoreIT.oldDaysLeaveTheNodesAndReadTheSame`.

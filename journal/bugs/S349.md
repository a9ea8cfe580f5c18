# S349: after a move of the store, `admin recover` restored from the former one

**Found by** a model that tested backups and recovery, and had not written them.

**How it showed.** Folders from before the move were put back. The command succeeded, a revoked token worked, and minutes that the new store held were given up.

**Cause.** The settings with the new address went only to the new store.

**Fix.** The cluster also leaves them in the former store, if it is that folder's writer (`FormerStores`). `recover` goes on to the store that restored settings name, and `restore` prints it.

**Cost.** The nodes remember a former store in memory, and try it for a day, since it may have been deleted. One that stays out of reach for so long, or until every node has restarted, never learns of the move.
Nor does one that is left below level 5, where a folder has no known writer.

**Test.** `ObjectStoreIT.foldersFromBeforeAMoveFindTheNewStore`.

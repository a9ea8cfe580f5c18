# H42: a restart on nearly full disks stopped releases

**Found by** a model that tried to break the fix of [A7](A7.md), and had not written it. 2.0.0 passes the same run.

**How it showed.** Three nodes at 60,000 points held 1.6 million events of 60 listeners, with 6 MiB free on each disk, and published. All were killed, another program took the room
that their scratch files had freed, and they started again. The ledgers had no leader, and nothing was published until room was made. Nothing was lost.

**Cause.** A load, a replay and a split wrote the archive of ids to scratch files without asking for room, and a failed write failed the copy. The repeated loads used up the reserve, so the log's writes failed too.

**Fix.** A scratch file claims its room beyond the reserve, from the same account as a copied snapshot. Without room, or after a failed write, its blocks are in the table's memory (`IdBlocks`), where the limits count them.
They move to the disk once it has room. The guard on loads counts the ids that the disk has no room for, and counts them anew while a load waits.

**Seen.** The same run published all three minutes after the restart, and the disks kept their 6 MiB. So did the runs with one node killed, and with the room left free.
In one of the two with a node killed, one copy failed once for lack of space and started again; that write was not traced.

**Cost.** At the reserve an id takes 10 bytes more of memory. A node that has neither the disk nor the memory puts the load off.

**Tests.** `IdArchiveTest` and `LedgerMachineTest.atTheDisksFloorIdsCountAsMemoryUntilThereIsRoom`.

## That fix stopped releases on a disk with room

**Found by** a model that tried to break it, and had not written it. The build before that fix passes the same runs.

**How it showed.** A node of 450 MiB held 23 million events, with 210 MiB of ids in scratch files. Its disk of 6 GiB was just inside the reserve, with 749 MiB free. After a restart one ledger lacked the memory to load,
and nothing was published until room was made. Three such nodes stopped when one was killed after a power cut.

**Cause.** Scratch files could use only the room beyond the reserve, so the ids counted as memory, and a state that had run well no longer fitted.

**Fix.** Scratch files of ids may use the reserve down to a floor, a 32nd of its fixed part and so at most 64 MiB. Only then does memory hold them. This goes for every copy, since a spare one is needed at the next fault.

**Seen.** The one node published 13 s after the restart, and a smaller one after 8 s. The three published 13 s after the cut and 2 s after the kill. The three runs with 6 MiB free still published every minute.
In the one with a node killed, a copy again failed once for lack of space and started again; see [H70](H70.md).

**Cost.** Ids can take room that the reserve kept for a snapshot. A node that has neither disk above the floor nor the memory still puts the load off.

**Test.** `LedgerMachineTest.withinTheDisksReserveALoadNeedsNoMoreMemoryThanOnAnEmptyDisk`.

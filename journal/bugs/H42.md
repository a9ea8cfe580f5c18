# H42: a restart on nearly full disks stops releases (open)

**Found by** a model that tried to break the fix of [A7](A7.md), and had not written it. 2.0.0 passes the same run.

**How it showed.** Three nodes at 60,000 points held 1.6 million events of 60 listeners, with 6 MiB free on each disk, and published. All were killed, another program took the room
that their scratch files had freed, and they started again. The ledgers had no leader, and nothing was published until room was made. Nothing was lost.

**Cause.** A load writes the archive of ids to scratch files (`Dump.load`), and so does a replay (`Slot.archiveIds`). A failed write fails the copy. Nothing admits a load by the disk's room,
and the repeated loads use up the reserve, so the log's writes fail too.

**Not fixed, and no fix was tried.** No verdict depends on where a replica holds its ids, so they could stay in memory while the disk has no room above its reserve.
The guard on loads and the memory limit must then count them, since they now take archived ids to be on disk.

**Test.** `IdArchiveTest.aDumpLoadsWhileNoFileCanBeMade`, marked `@KnownBug`. It covers the load, but neither the replay nor the reserve.

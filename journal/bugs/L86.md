# L86: a restore from a damaged backup destroyed minutes that the cluster could read

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** After a rollback, a day read up to 23:51. Its backup had the whole day, with one shard that could not be restored. From then on the top of 23:51 gave 503 on every node, and a sound backup of the shorter day was refused.

**Cause.** The plan went in first, and moved the day's last release before any shard was known to be sound. The shorter archives no longer matched the only proof. An interrupted restore did the same.

**Fix.** A longer archive holds the earlier release's digest too, so it can replace the shorter one while that is read. The controller refuses to move a day's end, with 424, until a node has seen that every shard has two archives which reach the new one. `restore` then sends the shards, and the plan again.

**Cost.** The later minutes stay unreadable until every shard is in. Two more requests for such a day, and a read of each shard's headers.

**Rejected.** Keeping the old release as a second proof: repair, moves and backups would each have to know two kinds of archive.

**Tests.** `WithholdingIT.anInterruptedOrDamagedRestoreLeavesTheShorterDayReadable`, `ClosedDayTest.aDayGetsItsLaterEndOnlyOnceEveryShardHasIt`.

**Second fix.** A model that tested the first showed that the day's end moved as soon as one node had each longer archive. With that node killed right after the restore, 60 reads of 60 gave 503.
Every restore now puts each shard on two of its holders, and the end moves only once two have it. On real processes no read then failed. `BackupsTest.oneHolderOfThreeIsNotEnoughForARestoreNorForALaterEnd` tests it.
It costs a second copy's time for each shard, and a shard with two silent holders cannot be restored until one is back or replaced.

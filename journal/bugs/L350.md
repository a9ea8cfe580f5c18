# L350: a drain dropped the last sound table of prices

**Found by** a model that tested backups and recovery, and had not written them.

**How it showed.** A closed day's table was damaged on two nodes, and the third was stopped and drained. The drain ended, the day gave 503, and `status` named no problem.

**Cause.** Reports listed only the shared files of open days. The closed days' tables were checked every six hours, and nobody was told the result.

**Fix.** A node reports the days whose table it lacks (`PriceCheck`). Nodes do not hear of drains, so each reads all its tables again whenever the set of nodes that hold shards changes, and says for which set it has finished.
A draining node leaves only after such a check (`PriceCopies`). `status` names a day whose table no running node has, and `recover` offers the restore.

Listing each sound table, as for open days, would have put thousands of hashes into every report.

**Cost.** A drain ends later by about a second for each 32 stored days. It holds from level 5 on, since 4.0.0 could not read the report.
Nodes cannot fetch a table from the store, where it is sealed for `ca.key`, so that takes `admin restore`. The drain of a node that held no shard goes by the last periodic check.

**Tests.** `PriceCopiesTest`, and `SharedFilesTest.aClosedDaysPricesAreReadAgainWhenTheHoldersChange`.

# O3047: an interrupted restore of an expired day stops reads that worked before

**Found by** a model that tested the operator's tools and had not written them.

**Promise.** "A restored day appears whole, once two nodes have each of its shards. After an interrupted restore, it reads as before" (reference/backups.md). "A restore is safe on a running cluster" (guides/backups.md).

**Steps.** With `retention.days = 1`, count a day, back it up, and let it expire. Raise the retention to 30. Start `admin restore`, and end the command with SIGTERM once the node has 15 of the day's 48 archives.
Ten seconds later, look up some keys at that day, and with `since=7d`.

**Expected.** The day gives 410 as before, or is whole. `since=7d` gives 200, as it did before the restore.

**Got.** All 12 keys give 503 for both. `status` says that no node holds every closed day, and asks for another restore or `give-up-days`. It showed 2 of 2 times.
By reading, every period that reaches the day fails while an uninterrupted restore runs too, which for large days is long.

**Control.** If the restore ends, both reads give 200.

**Cause.** `ClosedDay.restoreInto` puts the plan on record and lowers `firstRetainedDay` before any shard is in. The order of [L86](L86.md), shards first, holds only for a day that the cluster has in part (`replacesClosingIn`).

**Idea for the fix.** Stage such a day as an import does, and move `firstRetainedDay` only once its shards are in. Restore the newest expired day first, so that none lies in doubt behind it ([A61](A61.md)).

**Fix.** The plan still goes on record first, so the counters take and keep the shards. But readers go by `Schedule.firstReadableDay`, which moves only when the plan is sent again and every shard is in. `give-up-days` moves it too. The command restores the newest day first.

**Cost.** One more request for each such day. It holds from `finalize` on.

**Test.** `ClosedDayTest.anErasedDayStaysPastTheRetentionUntilItsShardsAreIn`, which was the expected failure.

# L215: a store that came back had its only copy deleted

**Found by** a model that tested backups and the object store, and had not written them.

**How it showed.** The store failed in a restore, and the operator ran `give-up-days`. When it returned, the logs were deleted before the nodes had fetched them.

**Cause.** A closed checkpoint with no shard at all counted as a copy.

**Fix.** Logs go only against a receipt for every shard. Nodes look for a shard in each checkpoint that reaches the day's end.

**Cost.** A day with a shard that was given up keeps its logs until it expires.

**Tests.** `StoreCareTest.theLogsOfShardsThatWereGivenUpStayUntilTheirArchivesAreStored`, `LastCopyTest`.

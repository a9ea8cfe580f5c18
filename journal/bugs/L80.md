# L80: another shard's archive passed for a copy

**Found by** a model that tested the core and had not written it.

**How it showed.** A node's archive was overwritten with that of another shard of the same day. It stayed, and `status --wait` succeeded, so the day had one copy fewer than it seemed.

**Cause.** The start's check and the scrubber compared the file with the digest of the shard that the file itself names.

**Fix.** Every opening of a stored archive requires the shard and day of its place.

**The same mistake elsewhere.** None. On three real nodes, archives of another day and of another cluster were already replaced. Another shard's now are too.

**Cost.** None.

**Test.** `RecoveryTest.anotherShardsArchiveIsReplaced`.

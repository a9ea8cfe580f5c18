# S2: long keys in one minute put every node in a crash loop

**Found by** a model that took the documented limits to their ends and had not written the code.


**How it showed.** 13,000 new keys of 8 KiB, with seven rollups, reached the floor in one minute. At its end every node ran out of heap, and did so again after each restart.

**Cause.** Closing a minute copied the text of all new candidates and listings to the heap, for all shards at once. Reading such a section back, and archiving it, each held it whole too.

**Fix.** `ListingBlocks` writes that text in blocks of 1 MiB, which wait for the checkpoint in scratch files; at most 128 KiB of each kind stays on the heap. `Listings.read` and the archive go through a section in steps.
The stored bytes are the same, so a cluster that is in the loop comes out of it on this build.

**Cost.** A minute with over 128 KiB of new keys in one shard writes scratch files before its release, and waits if the disk has no room at all. A top or download still holds one shard's listed keys on the heap.

**Tests.** `LongKeysIT`, and `RunBuffersTest.aMinutesLongKeysWaitOffTheHeapUntilTheyAreSaved`.

# L70: Raft files that were deleted or rotted under a running node went unnoticed

**Found by** a model that tested the core and had not written it, on real nodes. An earlier one had named it as a lead.

**How it showed.** The log segments of three running nodes were deleted, 35 s apart. `status` listed no problem. After a restart the cluster did not come back.

**Cause.** A replica read its files once, at its start. Until it needed one again, it counted as a copy whatever had become of them.

**Fix.** `FileWatch` looks for the segments and the snapshot's files, and reads them through at a pace set by their size. A deciding replica replaces them from its memory
while it goes on, which also saves a cluster of one. One that only stores starts again and is refilled. If the snapshot fails, a follower is refilled too.
A leader keeps its memory, reports the problem and offers the lead, so disks that all fail to read at once do not all give up their copies.

**What is left.** Copies that are all harmed between two looks, and then restart. Reads may be served by the page cache, which hides rot until it lets go.

**Cost.** Up to 512 KiB/s of reads for each replica on average, in bursts at low priority. It was not benchmarked.

**Test.** `FileWatchTest`. On three real nodes the same deletions now lose none of 3,000 events.

# L70: Raft files that were deleted or rotted under a running node went unnoticed

**Found by** a model that tested the core and had not written it, on real nodes. An earlier one had named it as a lead.

**How it showed.** The log segments of three running nodes were deleted, 35 s apart. `status` listed no problem. After a restart the cluster did not come back.

**Cause.** A replica read its files once, at its start. Until it needed one again, it counted as a copy whatever had become of them.

**Fix.** `FileWatch` looks for the segments and the snapshot's files, and reads them through at a pace set by their size. A deciding replica replaces them from its memory
while it goes on, which also saves a cluster of one. One that only stores starts again and is refilled. If the snapshot fails, a follower is refilled too.
A leader keeps its memory, reports the problem and offers the lead.

**What is left.** Copies that are all harmed between two looks, and then restart. Reads may be served by the page cache, which hides rot until it lets go.

**Cost.** Up to 512 KiB/s of reads for each replica on average, in bursts at low priority. It was not benchmarked.

**Test.** `FileWatchTest`. On three real nodes the same deletions now lose none of 3,000 events.

## The fix threw sound copies away

**Found by** a model that tested this fix and had not written it.

**How it showed.** Reads failed for 12 to 30 s on three nodes, and no byte was changed. Ingest stopped. If the nodes' reads came back a few seconds apart, all three copies of a group
were set aside for good, with 4,000 acknowledged events. Before the fix the same fault did no harm.

**Cause.** The watch took a failed read for damage. The new snapshot could not be read either, so each follower gave up its copy, trusting a leader whose disk was no better.
The first to come back asked the leader for entries, and that read cost the last copy.

**Fix.** A failed read has a class of its own, `UnreadableFileException`. For it the watch only tries to write new files from memory, and reports. It neither restarts the replica nor offers the lead.
[L71](L71.md) is the same mistake at a replica's start.

**Cost.** A storing copy with a bad sector is reported by `status`, but refilled only at its next start or load.

**Test.** `FileWatchTest.noCopyIsGivenUpWhileReadsFailOnAllNodes`. On three real nodes the same faults now stop no ingest and lose none of the 4,000 events.

## In 7.0.0

The watch has the kernel drop a file's pages before it reads the file through, so it reads the disk. `SystemCallsTest` shows that they go. Rot beneath a warm cache was not staged.
A lagging follower's entries may then come from the disk too. What is left is the loss of every copy within one round of checks, which is outside the fault model: no copy remains to mend from.

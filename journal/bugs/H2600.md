# H2600: nodes of the least size ran out of heap at every start

**Found by** a model tester of 6.0.0.

**How it showed.** Three nodes of 768 MiB with six ledger copies were killed while their newest log segments were nearly full. Each exited with `OutOfMemoryError` at every start.

**Cause.** A start read each open segment whole into the heap, for all replicas at once. A segment's size follows the disk, and not the heap.

**Fix.** `SegmentWindow` reads 256 KiB or one record at a time. The check of a suspect log and the standing of a stopped replica, which kept every entry of a segment, no longer do.

**Left.** Rewriting a log's first segment for an erasure still holds the entries that stay, and folding an older format's log holds one segment's.

**Test.** `LogSegmentTest.aLongSegmentIsReadWithoutBeingHeldWhole`. The test of `FileChannels.readInPieces` went with that method.

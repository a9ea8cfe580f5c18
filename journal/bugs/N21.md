# N21: a copy that only stores kept its listeners past the erasure

**Found by** `LeaderlessErasureIT`, in one run of several on a busy machine.

**How it showed.** After a fold, the two deciding copies of a shard had erased, and the storing one still had its log a minute later. The leader's snapshot was at the entry that ended the day, but its label named no erasure.

**Cause.** A storing copy learns of an erasure from the label of its leader's snapshot. The leader had begun a snapshot for the folded copy, and its capture waited for the entry that asked for the erasure.
The request was read before the capture, and a second snapshot at the same entry is never written. This is read from the files that the run left, and from the code.

**Fix.** The request is read again after the capture.

**Test.** `SegmentErasureTest.aRoutineSnapshotSaysSoIfAnErasureIsAskedForDuringItsCapture`.

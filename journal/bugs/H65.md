# H65: a stopped replica could still write its vote

**Found by** `SoakTest` on seed 9201, where a stopped node's folder could not be deleted: `DirectoryNotEmptyException` on Ratis's `current`.

**Cause.** Ratis's close waits neither for an election nor for a vote that is being given, and their write of `raft-meta` did not pass the check that stops the log's writes. With terms raised during each stop, 586 of 2,698 stops were followed by a write.
So a removal could fail, and a late write could replace the next run's vote. The gate covers a forgotten vote, and the late one was never sent.

**Fix.** `EntryLog.releaseFiles` waits for such a write, and refuses later ones. The same probe then saw none in 2,187 stops. That this write was the one on seed 9201 is inferred: the seed does not fix the timing.

**Test.** `LateVoteTest`.

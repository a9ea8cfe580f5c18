# A2310: a label's own database lacked the history of a track that it acquired

**Found by** a model tester of 6.0.0. The scope had filtered the rows when they were copied.

**Cause and fix.** See [A2806](A2806.md). After a change of the catalogue, an export with such a scope copies each retained day again, and its hours if the day has changed. So does one of a key with names that an embargo binds. That costs a download for each day, between the releases.

**Test.** `FollowingTest.aLabelsOwnTablesGetTheHistoryOfATrackThatItAcquires`. Its script and control pass.

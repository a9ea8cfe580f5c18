# L442: a leader planned a day without the catalogue that it was copying

**Found by** a model that tested the fix of [L201](L201.md), and had not written it.

**How it showed.** Two nodes were down over 23:00. The third lacked the newest catalogue, and won the election while the others still checked their copies. The day got no rollups from it, and no watch list.

**Cause.** A search that nobody answered marked the file as lost, and the mark stayed until a later copy had ended.

**Fix.** A file is lost only once most of the controller's nodes have said that they lack it. A silent or busy node says nothing, and any offer takes the mark away.

**Cost.** If some of them stay silent, the plan waits for the longest time that a copy may take.

**Test.** `SharedFilesTest.aFileIsNotLostWhileThoseWhoHadItAreSilent`.

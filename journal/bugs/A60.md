# A60: one failed write-back made a node serve wrong published counts

**Found by** a model that tested the core under faults and had not written it.

**How it showed.** A node's keys had spilled to scratch files, and its disk failed writes for 20 ms. It then gave 201 for keys that the other copies gave 701, with status 200, in every later minute.

**Cause.** The kernel marks a page clean although its write failed, so it comes back as it was earlier. Each entry checked only itself, and a digest holds only a minute's changes. So the copy saved a wrong total under the right digest.

**Fix.** `CountSums` keeps the sum of each disk page's counts in memory. Before a minute has a digest, the pages of its changed keys must add up, and so must those of the keys that a checkpoint saves.
Else the copy goes back to its checkpoint. The other scratch files are written once and have checksums in memory.

Syncing the scratch files each minute was not chosen: releases would wait for all their writes.

**Cost.** One addition a row, and 8 bytes for 256 keys. A node whose keys have spilled also reads every page that a minute changed.

**Test.** `KeyTableTest.aCountThatComesBackOutOfDateIsNeverWritten`, which fails without the fix.

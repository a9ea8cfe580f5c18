# H22: cells were the default where they had measured worse

**Found by** the runs on 48 real servers, where the p99 of acknowledgements was 2.2 to 17 s with cells and 1.2 to 2 s without.

**Cause.** The line of 64 nodes came from the simulation alone.

**Fix.** Cells form unasked only from 256 nodes, and dissolve below 192. Direct links have carried a checked load on 192 real servers, and failed on 800.

**Not brought about** on one machine. Two clusters of six pinned nodes, one in cells of three, shared three cores and took 60,000 events a second each.
Once both had caught up, the p99 of each 15 s was 0.9 to 1.4 s in cells and 0.5 to 1.8 s without, and the median 0.4 to 0.8 s and 0.3 to 0.4 s.
The default that had measured worse is gone, so the bug is closed. What is left is a question of speed, which [the manual](../../docs/internals/scale.md) names.

**Not known.** Why cells were slower, and which is better from 256 to 800 nodes.

**Test.** `CellPlannerTest.onlyAClusterBeyondWhatDirectLinksHaveCarriedFormsCellsUnasked`. The tests of cells at 100 to 250 nodes, and the planted polling storm, now name the size that they used to get.

# H22: cells were the default where they had measured worse

**Found by** the runs on 48 real servers, where the p99 of acknowledgements was 2.2 to 17 s with cells and 1.2 to 2 s without.

**Cause.** The line of 64 nodes came from the simulation alone.

**Fix.** Cells form unasked only from 256 nodes, and dissolve below 192. Direct links have carried a checked load on 192 real servers, and failed on 800.

**Not known.** Why cells were slower, and which is better from 256 to 800 nodes.

**Test.** `CellPlannerTest.onlyAClusterBeyondWhatDirectLinksHaveCarriedFormsCellsUnasked`. The tests of cells at 100 to 250 nodes, and the planted polling storm, now name the size that they used to get.

# The older bugs' scripts on 7.0.0

All 198 ran on 31ac8c28b, which has the speed work, four at a time on a machine with a load of 70 to 180. 195 passed. Their controls were not run.

| Script | Why it did not pass | Then |
|---|---|---|
| `drained-node-with-a-data-disk-cannot-rejoin` | A node was still starting after its 40 s. | It passed in 28 s on a quieter machine. |
| `second-cluster-deletes-the-firsts-days` | It waits for a release that is now [withheld](bugs/N2504.md). | Outdated |
| `abandon-day-expires-published-days-early` | Its set-up reads a count while the cluster is halted for copied folders, which now gives 503 ([S40](bugs/S40.md)). | A model that had not written the code mended a copy, which demands the count after the order. It passes. |

The 94 that take under 45 s ran again after receipts, watermarks, refused listeners and the removal of 5.0.0's rolling upgrade, and all passed. The other 104 have not met those changes, and those among them that roll from 5.0.0 cannot pass any more.

The simulation ran the seeds 3000 to 3359 on 62bc0f5c3, with no violation and no stall like H1004. The longest lag of a release was 69 s.

## The record after the last change to the event's way

The independent recorder ran three times on 4a1d42d6a. `plain` (seed 311) and `cells` (312) found no violation.

**`starts` (313, with 3,000 points) flagged two of 40 labels** in the daily rollup: 17,602 for at least 17,612, and 15,256 for at least 15,264. The main key and the other rollups were exact.
It was not traced or repeated. One heavy listener whose short fingerprints of those two labels collide would give just that ([A17](bugs/A17.md)), and the checker allows for none. That is a guess.

# T270: planted bugs were not caught

**Found by** a model that ran `bench/planted/run` for 4.0.0, and saw two misses. The model that mended them ran every patch, and saw two more.

**Cause.** The tests checked only that each patch applied, while the product moved on beneath them.

| Bug | Why it was missed | Now |
|---|---|---|
| `rollup-loses-rows` | Rows no longer passed its line. | It lies where checked rows go to the outflow, and a rollup's count must be what is wrong. |
| `acknowledge-before-sync` | It struck every log and left the mark of what was synced, and the cluster only stopped. | It spares the controller, and marks nothing. An acknowledged event must be forgotten or counted twice. |
| `rollback-unnoticed` | The checker's old disks are copies, which halt the cluster by themselves. | Copies pass for their originals too. |
| `acknowledge-before-commit` | It threw after one batch, and the leader then rested. | The leader goes on. |

`judge-forgets-spending` puts back the bug that left when the ledger got its audit. That audit must halt the cluster. Its first run was a miss, since three requests for the status failed on an overloaded machine; the checker now asks up to 15 times.

**Test.** `PlantedBugsIT` plants each bug. The checker's catches depend on timing, so a patch names the test method that must fail, or else the simulation looks, as it does for the bugs that it finds within ten seeds.
Four of those methods are new. For two of them, the nearest class had passed with its bug: `ReplicationTest` without a commit, and `FloorRuleTest` with an old disk's voters.

**Cost.** About five minutes of three cores in the long tests. Only the patched files are compiled, where the whole tree was built.

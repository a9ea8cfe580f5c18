# H2807: a `lock_timeout` ended an export that followed

**Found by** a model tester of 6.0.0. It exited with 1 while somebody made an index.

**Cause and fix.** See [H2810](H2810.md). Each transaction turns `lock_timeout` and `transaction_timeout` off, and both errors count as passing. A long wait is reported.

**Test.** `DatabasesTest.aLockIsWaitedForWhateverTheDatabasesOwnLimit`. Its script and control pass.

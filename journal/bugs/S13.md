# S13: a lost node's id was given out again

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** After a total loss and a restore, `add-node` added n4 once more, and the lost n4 was let in when it booted.

**Cause.** A backup had the removed nodes, and not the members.

**Fix.** It has the members, and a restore removes those that the cluster lacks. After a rollback it does not, since they may still run, with the last
copies.

**Cost.** None. Nodes that were added after the last backup are still unknown.

**Tests.** `ControllerBackupTest.aNodeThatWasLostWithTheClusterIsRefusedUnlessItWasOnlyForgotten`.

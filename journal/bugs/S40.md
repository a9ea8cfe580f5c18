# S40: a total loss made a revoked node certificate work again

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** n1 was replaced, and then every machine was lost. After the runbook, an order given with the old n1's folder was obeyed. Nothing told the operator, and the next backup forgot the revocation.

**Cause.** A restore dropped the removed ids that were members again, as every first node is. A backup also knew nothing of drains that were under way.

**Fix.** The restore drains such members as long as three nodes stay. Otherwise the controller keeps it as revoked: `restore` and `status` name it, `status --wait` fails, and later backups carry it, until it is drained or replaced.

**What is left.** The certificate works until the node has left. The cluster has started from that very key, so no rule can accept its node and refuse a thief.
A whole fix needs new keys before the first start, and peers that refuse an id's older certificates. That was not built.

**Failed attempt.** The restore was made to drain every such member, and run in the controller's tests with three nodes. With one revoked it left two nodes, and with two it left one, and `status` showed no problem.
One disk would then hold all that is acknowledged, which is worse. What was kept is that the drain no longer waits for as many nodes as the backup had.

**Cost.** After a total loss the cluster can shrink to three nodes until the operator adds more, and needs one `replace` for each such node that had to stay.

**Tests.** `ControllerBackupTest.aReplacedFirstNodeStaysRevokedThroughEveryLossUntilItHasLeftAgain`, `aRemovedNodeThatTheClusterCanDoWithoutIsDrainedByTheRestore` and `soIsAReplacedOneAsLongAsThreeNodesStay`,
and `TotalLossIT.aFirstNodeThatHadBeenReplacedIsNamedUntilItIsReplacedAgain`. `aReplacedFirstNodeIsRefusedFromTheRestoreOn` shows what is left, and is marked `@KnownBug`.

# S40: a total loss made a revoked node certificate work again

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** n1 was replaced, and then every machine was lost. After the runbook, an order given with the old n1's folder was obeyed. Nothing told the operator, and the next backup forgot the revocation.

**Cause.** A restore dropped the removed ids that were members again, as every first node is. A backup also knew nothing of drains that were under way.

**Fix.** The restore drains such a member if as many nodes stay as the backup had. Otherwise the controller keeps it as revoked: `restore` and `status` name it, `status --wait` fails, and later backups carry it, until it is drained or replaced.

**What is left.** The certificate works until the node has left. The cluster has started from that very certificate, so it cannot tell its node from a thief. Refusing it at once would stop a cluster whose first nodes had mostly been replaced, before the restore could end. Draining regardless would leave two copies, or too few nodes for the load.

**Cost.** One more `replace` for each such node after a total loss.

**Tests.** `ControllerBackupTest.aReplacedFirstNodeStaysRevokedThroughEveryLossUntilItHasLeftAgain` and `aRemovedNodeThatTheClusterCanDoWithoutIsDrainedByTheRestore`, `TotalLossIT.aFirstNodeThatHadBeenReplacedIsNamedUntilItIsReplacedAgain`.

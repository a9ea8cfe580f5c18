# S40: a total loss made a revoked node certificate work again

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** n1 was replaced, and then every machine was lost. After the runbook, an order given with the old n1's folder was obeyed. Nothing told the operator, and the next backup forgot the revocation.

**Cause.** A restore dropped the removed ids that were members again, as every first node is. A backup also knew nothing of drains that were under way.

**Fix.** The restore drains such members as long as three nodes stay. Otherwise the controller keeps it as revoked: `restore` and `status` name it, `status --wait` fails, and later backups carry it, until it is drained or replaced.

**Second fix.** The certificate still worked until the node had left, since the node and a thief hold the same key. But only the node is at the member's address. So `restore`, which has the authority's key, hands a new key to whoever
listens there, and the roster then names a time before which that id's certificates are refused, on open connections too. A refused caller drops its TLS session, since a resumed one would stand for the old certificate.

Until the restore the old certificate works, as revoked tokens do: nothing in the cluster knows of the revocation before then.

**Third fix.** A store has heard of every revocation, but only in a file that nodes cannot open. It now also holds an empty object for each revoked token, named by a hash with the cluster's secret (`RevocationMarks`).
The leader reads those even while it is halted or may not write, and revokes such a token again. That needs no order, and works after a rollback that nothing else shows.

**What cannot be fixed.** Without a store, disks from before a revocation are the same bytes whether or not it followed. So the cluster can only refuse all tokens or none. A new cluster refuses all.
After a rollback that would stop every read of a published minute, for any halt that copied folders cause, and still miss the rollbacks that are not seen.

**What is left with a store.** The seconds until it answers. Certificates and join secrets have no marks. Operators' tokens are left to the restore, since it takes one, and the successor of a revoked one is only in the sealed file.
`RevocationsTest.aRollbackRevivesNoToken` is the expected failure, and `ObjectStoreIT.aRevokedTokenEndsAgainWithoutARestore` tests the marks.

**Failed attempt.** The restore was made to drain every such member, and run in the controller's tests with three nodes. With one revoked it left two nodes, and with two it left one, and `status` showed no problem.
One disk would then hold all that is acknowledged, which is worse. What was kept is that the drain no longer waits for as many nodes as the backup had.

**Cost.** After a total loss the cluster can shrink to three nodes until the operator adds more, and needs one `replace` for each such node that had to stay.

**Tests.** `ControllerBackupTest.aReplacedFirstNodeStaysRevokedThroughEveryLossUntilItHasLeftAgain`, `aRemovedNodeThatTheClusterCanDoWithoutIsDrainedByTheRestore` and `soIsAReplacedOneAsLongAsThreeNodesStay`,
and `TotalLossIT.aFirstNodeThatHadBeenReplacedIsNamedUntilItIsReplacedAgain`. The last has a thief's open connection refused, and `PeerNetworkTest` the change of certificate.

**In 6.0.0** the marks also end operators' tokens, except the last that never expires (`RevocationMarksTest`). Ending that one too would let `abandon-day`, given with `ca.key` before a restore, leave a cluster that nobody can operate.
Refusing every token during a halt was weighed again and not built: moved folders halt a cluster too, and all reads of published minutes would stop until an operator acts.

**Join secrets, in 6.0.0.** The store also has a mark of the date before which they are retired. The leader gives that order again, in the form that is refused while a node that answers uses an older secret.
Forcing it would cut off every node that was put back with the old file. A node that is down meanwhile needs the new file, as after the first order. `RevocationMarksTest` has the rule, and the test of tokens above a real rollback.

**Why nodes' certificates get no marks.** After a rollback the member itself holds the revoked key again, so to refuse the thief is to refuse the member. Only `restore` can give it another, since no node has the authority's key.
With two of three first nodes replaced, marks would leave no majority, and so no cluster to restore into.

**In 7.0.0** a cluster that has halted for a rollback or for copies serves no read to any token, and takes only a recovery's orders ([L2505](L2505.md)). That costs all reads until the halt ends, also after a mere move of all folders.
Certificates, a join secret in use, and operators' tokens for those orders still work until the restore. `EndedAccessTest.noTokenReadsWhileARollbackMayHaveUndoneItsRevocation` is the test.

A running producer's [receipt](../receipts.md) names the view that it was given under, so it shows a rollback that lost only a revocation. The old expected failure asked the rolled-back state to know of the revocation, which nothing can.
`HaltRulesTest.aRevokedTokenThatCopiesHaveBroughtBackCannotEndTheHalt` takes its place. Its fix is to take the ways out only with `ca.key`. That was not built: every recovery would then need that key, also a plain move of folders.

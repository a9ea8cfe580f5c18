# L15: `declare-dead` beside an old or emptied folder lost events

A known limit. A model that tested replication, and had not written it, showed the first case with real nodes.

**A survivor is an old copy.** n1 and n2 acknowledged events, n2 died, and n1's `data` was put back. After `declare-dead n2`, 300 of 600 were published.
The order trusted every folder with an `intact` mark. Since [L16](L16.md) a copy does not count, so the order fails and the dead node's return still loses nothing. For folders that were
really moved, `--moved` gives the operator's word.

**The dead node returns.** The voters were a and b; a was declared dead, and b went on with the left-out c. Then b was emptied or put back, a returned with its disk, and c was silent. a's log still
named a and b as the voters, so the two passed the gate without c's entries. Their disks are the same as if a had merely restarted, so nothing but c or the operator can tell. The gate now waits
for the left-out member when only half of the voters are intact and all of those have restarted. A voter that kept running cannot have been declared dead, so one emptied disk beside a dead node still needs no order.

**Cost.** With one node dead, one emptied or copied, and the third restarted, the group needs `declare-dead`. `ShrinkTest`, `DeadPeerIT` and `SoakTest` had expected it to go on unasked. The first two now restart and empty in two steps,
and the soak test gives the order only when the gate names this reason.

**Tests.** `CopiedFolderTest.declaringADeathDoesNotCoverAnOldCopy` and `ShrinkTest.aRestartedVoterBesideAnEmptiedOneWaitsForTheLeftOutMember`.

**In 7.0.0** `declare-dead` voids no [receipt](../receipts.md). So if it goes on from an image, or with `--moved` from an old copy, a running producer's receipt names a place that the shard has skipped, and the cluster halts. That follows from the rule for any rollback, and was not run with this order.

# H15: a member that died before a group's first start blocked it

Found by two models that tested replication and the runbook, and had written neither.

**How it showed.** After a power cut in mid-split, `declare-dead` could not start the children, although two sound copies of each ran. The ledgers that `abandon-day` placed on a node that had just died never started, which cost the next day too.

**Cause.** A group without a log needed every member, since an empty replica may be new or emptied. A node knew better only for a split's child, and only until it restarted.

**Fix.** A node that sees a shard appear while it runs has never taken part in it. That now also holds for ledgers that begin from nothing, so a majority starts them. It writes the group's `intact` mark at once, so the knowledge outlasts a
power cut, and `declare-dead` starts a group in which a majority has the mark. A member that was emptied, or was down when the shard appeared, still does not count ([H91](H91.md)).

**Later.** [H91](H91.md)'s fix replaced the mark at the order by a record beside the parent. `MissedSplitTest.declaringAMemberDeadStartsAChildThatAPowerCutCaughtUnborn` has the whole story on ledger services: it checks that the
seeds are there and that the child is stuck before it gives the order.

**Tests.** `ReplicationTest.aChildThatAPowerCutCaughtUnbornStartsWithoutADeadMemberUnlessADiskWasEmptied` and `aMajorityThatKnowsAnEmptyGroupToBeNewStartsIt`.

# A2506: a snapshot from just before a move of the store published minutes again

**Found by** a model that tested the operator's tools of 6.0.0.

**How it showed.** With no release between a snapshot and a move, 05:01 read 4,995 and then 110.

**Cause.** Marks went only to the new folder, so the former one's newest mark was not ahead of the snapshot.

**Fix.** The former folder gets the marks of later releases too, until it has one of a minute that began after the move (`FormerStores`). An ordinary mark needs no new format, halts 6.0.0 as well, and does no harm to a cluster that moves back. The same is done when the store is taken out.
The former stores are read from the audit log, in place of each node's memory, so a restart during that store's outage forgets none.

**What is left.** The release does not wait for that mark, since the former store may be gone. It is tried for 30 days.

**Test.** `OneBudgetTest.disksThatArePutBackToBeforeAMovePublishNoMinuteTwice`, which is seeded.

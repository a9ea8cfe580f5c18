# H7: the copies on a disk that refused writes were never rebuilt

**Found by** a model that tested replication under disk faults, and had not written it.

**How it showed.** Every write failed on one node of four. Its groups left it out, but it kept all its copies until it was drained.

**Cause.** Only a silent or draining node lost its copies.

**Fix.** That of [H5](H5.md): a node whose disk has failed for 60 s is gone, and gets no copy. Being left out of a group was rejected as the sign, since a cut link or overload
does that to healthy nodes, and their copies would move to and fro.

**Cost.** None beyond that of H5.

**Test.** `FailingNodeTest.oneWhoseDiskHasFailedHoldsNoRowsBackAndLosesItsCopies`.

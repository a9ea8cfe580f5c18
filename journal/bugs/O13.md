# O13: `status --wait` stayed with a removed node

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** A replaced machine rebooted before it was wiped, and was first among the addresses. `status --wait` then failed on a healthy cluster.

**Cause.** While it waited, the command asked again at a node that had answered 503.

**Fix.** It goes round the nodes, as other reads do.

**Cost.** While no node can answer, it fails up to 15 s later than its time.

**Test.** `StatusWaitIT.itGoesOnFromANodeThatCannotAnswer`.

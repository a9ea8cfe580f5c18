# L1073: a silent node could hold a lease when it was written off

**How it showed.** A lead from reading, which the simulation confirmed. Two nodes of a ledger had long been cut off. For a moment their calls for a fresh view got through, and their reports did not.
`abandon-day` was then carried out at once, and they acknowledged events after it. After `declare-lost`, one listener's events were counted past the caps.

**Cause.** `WriteOff` took 35 s without a report for the end of a lease. But a fresh view renews the lease, and the leader kept no record of those. Nor did anything stop a renewal between the order's decision and its commit.

**Fix.** The leader's `LeaseBook` notes who has had a fresh view. A silent holder that had one within 35 s must be fenced like a running one, or the order waits. From the decision on, such a holder is only given a later view.
If no order follows, the leader logs an empty change for it. No message or stored form has changed.

**Options that lost.** A node could fence itself whenever its lease has lapsed. That would add a logged change to every restart, and miss a node whose reports alone are lost.

**What is left.** Clusters with cells needed [another fix](L1074.md). Before an upgrade is finalized there is no fence.

**Tests.** `LastResortTest`'s seeds 17 to 19 failed before. `FencingTest` has the moment between decision and commit.

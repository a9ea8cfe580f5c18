# L1074: in cells, a silent node could hold a lease when it was written off

**Cause.** It is [L1073](L1073.md) in a cluster with cells. There a node renews its lease at a head of its cell, and the head has the controller's members vouch for its view. The leader learns of neither.

**Fix.** The order first logs its silent holders as *suspended* in the roster, and answers 503. A node gives no verdict under a view that suspends it, so 35 s later no lease is left, and the order goes through.
A node's next report ends its suspension, so nothing needs to expire. The field is left out while it is empty, and is never set before the upgrade is finalized.

**Cost.** In cells, which by default begin at 256 nodes, a write-off of silent nodes takes 35 s longer. A new leader starts that wait again. The command asks for 45 s, so one that is given as soon as the nodes fall silent must be run twice.

| Option that lost | Why |
|---|---|
| Each head keeps a `LeaseBook`, and the leader asks the silent nodes' heads | Heads change with the roster, and a silent node may be a head itself. |
| Nodes renew at the leader | A thousand nodes would all connect to it, which cells exist to prevent. |

**Tests.** Three seeds of `LastResortTest.norDoesItIfAHeadOfACellHasRenewedALease` failed before. `FencingTest` has the steps.

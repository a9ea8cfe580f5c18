# L1074: in cells, a silent node can hold a lease when it is written off

**Open.** It is [L1073](L1073.md) in a cluster with cells, which by default begin at 256 nodes. There a node renews its lease at a head of its cell, and the head has the controller's members vouch for its view. The leader learns of neither.

**What it takes.** Most copies of a ledger are silent for 35 s. One of them gets a fresh view from a head, and no report through. It is cut off again before it hears of an order that is given within the next 30 s.

**What to do.** Stop or unplug the silent nodes before `declare-lost` or `abandon-day`.

**Fixes that were weighed, and not built.**

| Fix | Why not yet |
|---|---|
| Each head keeps a `LeaseBook`, and the leader asks the silent nodes' heads | It is a new message, and heads change with the roster. A head that is silent too must be waited out. |
| Nodes renew at the leader | A thousand nodes would all connect to it, which cells exist to prevent. |
| Log the intent, and wait 35 s more | It needs a new state with an expiry, and delays every write-off. It is the simplest sound one. |

**Test.** `LastResortTest.norDoesItIfAHeadOfACellHasRenewedALease` is the expected failure.

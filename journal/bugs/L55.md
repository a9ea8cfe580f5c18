# L55: after a rollback of the controller, nodes deleted the last copies of shards that had moved

**Found by** a model that read the core and had not written it, as a lead.

**How it showed.** n1 of five nodes was off while n4 was drained. n2 and n3 were lost, and the controller went on from n1. After `abandon-day`, two published days gave 503, although n1 and n5 had held every shard between them.

**Cause.** A node deletes the shards that its view does not give it, as soon as the halt ends. The old controller knew nothing of the moves, and the nodes that it listed had deleted their copies.

**Fix.** Unless a node has seen the shard move away since the rollback, it keeps the retained days from before it. It gives the listed holders those that they lack, as a restore does, and deletes its folder once each has them all.

**Cost.** Such a folder stays while one of its holders is down, and those days give 503 until the first holder is up.

**Second fix.** A node that was added in the lost history is not in the roster, so it gave nothing back, and nothing named it. An added node that is not served now tells the controller its address (`ForgottenNodes`).
`status` gives the order that lets it in again, and `recover` offers that before the abandonment. It then hands its days back like any member.

**Rejected.** Letting it in unasked. The lost history may also have revoked it, and a member learns every day's secret.

**Test.** `HandoverTest`, and `ReturningNodesIT`. That replaces an expected failure in `ClosedDayTest`, which demanded that the controller list such a node without hearing from it, and without the operator's word.

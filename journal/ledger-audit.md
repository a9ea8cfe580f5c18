# The copies' audit

**The problem.** Once only the leader judges, its mistakes reach every copy. The first audit had four gaps, which a review of the code found. A failure stopped one copy, and only until it restarted. A shard without
checkpoints was never audited, and neither were a day's last effects. The rows of tallies, activity and delays were not checked at all. [The proof](../docs/internals/privacy-proof.md#the-copies-audit-the-leader) says what is checked now.
These choices were made by reasoning, and the figures are arithmetic.

| Question | Chosen | Passed over, and why |
|---|---|---|
| How to check reserved rows | Two bytes in each effect say what the event sampled. They are compared with its rows when the entry is applied, and with the listener's earlier cap state when it is replayed. | The new cap state alone: a listener whose tallies are full looks the same before and after one more row. Totals of rows against totals of samples: they match only when all slots stand at one entry, and a split divides only one of them. |
| How to audit a quiet shard | Open its slots and repack them in memory | Forcing checkpoints. They write, so a full disk would hold up the audit and with it the erasure. |
| How often | A minute for each 256 KiB, up to 6 hours | Every hour. Late in the day checkpoints are hours apart, and repacking is most of what a follower does. Before each release: that needs every listener in memory on a second copy, which is what judging once gave up. |
| Who remembers a failure | The node, in a file of its own, and then the controller, as a hold | The copy: it may move away, or lose its evidence to the erasure, before a controller is there to listen. |
| The way out | Abandoning the day | Overruling one copy by the other two. They may not have come to that slot yet, and an operator cannot tell a false alarm from a bug. |
| Audit or erasure, if only one can be had | Erasure | Keeping listeners past their day breaks a promise for certain, and skipping an audit only if there is also a bug. |

[N201](bugs/N201.md) has since added an audit before each release for small shards, and shortened the intervals.

**What it does to the fault checker.** A bug that is planted in the judge now halts the cluster, and the checker sees no breach of the caps. So the planted bugs for the caps are in `CapRule`, which judge and audit share.

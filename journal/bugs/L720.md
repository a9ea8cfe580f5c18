# L720 and L901: the return of the missing nodes let `declare-lost` and `abandon-day` through

**Cause.** Both orders wait for the leases of silent nodes, and the command asks again four times a second. A node's first report ended that
wait, at the one moment when it was up and its shard had no leader yet. Also, a node that had reported within 3 s was taken to hear of the
order, although it held a lease of 30 s. Two such nodes acknowledged events after the order, and 783 of 1,000 were published.

**Fix.**

- The commands send the trouble that they saw: the silent nodes, or that it was a halt. `WriteOff` refuses the order once that is over.
- An order without it gets 503 for 20 s after a node's return. `declare-lost` is refused while most copies run and report no trouble.
- `Fencing`: before the order is logged, each running holder promises to give no verdict until it has followed a newer view. The order is then
  judged again. A silent holder must be past its lease. One is enough to wait for, since a leader with a lease needs only one follower.
- If no order follows a fence, the node's heartbeat says that it waits, and the leader logs an empty change.

**Options that lost.**

| Option | Why not |
|---|---|
| Only refuse | Two copies that report trouble and then recover still acknowledge after the order, and so does any cut-off shard after `abandon-day`. |
| Log the fence first, and wait until each node has seen it or 35 s have passed | It needs a new state with an expiry, and always costs 35 s beside a node that has long been dead. |
| Lift a fence after a time | It is unsound if the entry commits late, and a leader's crash would stop ingest for that time. |

**Twins.** `declare-dead` took a node for dead that rejected the folder's certificate, or needed over 3 s for its first handshake.
`declare-controller-lost` did not ask whether the controller had a leader.

**Costs and limits.** A node that reports but cannot be called holds the order up until it is stopped, and while the command retries, the
fenced nodes give hardly any verdicts. Below level 6 there is no fence and no carried
trouble. A silent node could still renew its lease, which is [L1073](L1073.md).

**Tests.** `LastResortTest` (seeded simulation), `WritingOffTest`, `FencingTest`. Without the refusals, seeds 0 and 1 fail, and without the
fence, 14 and 15. The property first passed without the fence: its order came while the nodes' last watch was still answered, and no judge looked
at the minutes that an abandonment leaves unpublished.

**In 7.0.0** the fence stands at every level: [L2903](L2903.md).

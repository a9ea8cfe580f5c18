# The controller

## The problem

The controller decides rarely, but every promise passes through it: which minute is published, with which secret, from
which copies. Its code has to be small enough to check by reading, and it must cost little at 1,000 nodes.

## One kind of log entry

The first sketch had a command for each decision (freeze, publish, move, split, each operator action), with its
preconditions checked again when applied. That put each rule in two places, the leader and the state machine.

Instead the leader computes the next state with a pure function (`Calendar`, `Planner`, `Administration`) and logs the
difference, valid only on the version it was computed from (`Change`). A deposed leader's decision is void by that one
check. The same difference (`ViewPatch`) is what nodes are sent, so a move costs each node a few hundred bytes. By
estimate a whole topology is 0.5 MB at 1,000 nodes, and sending that to all of them for each move would have been 0.5 GB.

The price: the log records effects, not intentions. The audit log keeps the operator's intentions.

## Reads carry their proof

The starting design had each counter copy learn the published digest and compare. That needs a push to every copy before
a release is readable, and a durable "verified through" mark in each copy.

Digests are chained through the day, so one digest vouches for every earlier minute. A reader sends the digest it holds,
and the copy answers only if its own is equal. Nothing has to reach the counters for a minute to become readable, and the
controller keeps one publication per day, not 1,440.

## Agreement needs the ledger history too

Two agreeing copies per counter shard are not enough. After `declare-lost`, shard A may have closed a minute from the
lost history of a ledger and shard B from the survivor's. Each pair agrees, and the release would count one listener's old
and new events together, past the caps. So each report also carries a hash of the ledger heads, which must be equal over
all shards.

## The witness holds one number

| Option | Verdict |
|---|---|
| Write the witness when the entry is appended | An entry that is never committed leaves a witness ahead of the log: a false alarm that costs the day. |
| Write it when the entry is applied | Followers apply later than the leader answers, so a release could be read with one witness. |
| Store the digest as well | Needless: a leader asks a majority of witnesses before it decides anything, so a rolled-back log never reaches a second version of a witnessed minute. |
| **After the commit, ask a majority to store the minute; only then show it** | Chosen. One more round trip and sync per release. |

Two cases were missed at first and found on paper. With every data directory *emptied*, the controller creates the
cluster again at the present minute, which is after the witnessed one, so nothing looked ahead, and the day would have
got a second secret and a second budget. And nodes that kept running through a rollback of the controller hold higher view
versions, so they would have ignored the order to halt; the halt now jumps the version by 2³².

## Abandoning a day starts new ledgers

Keeping the surviving ledger shards would save the events that they acknowledged for the next day, but counters would
need a way to skip to midnight in some streams and begin afresh in others. Starting all ledgers empty reuses the code that
creates a cluster. So that no acknowledged event is silently missing from a published day, only *today* can be abandoned,
and the new ledgers refuse events from before their midnight, which the old ones may have counted.

## Placement

Ties go to the earlier node, so nodes form triples that share all their shards. That keeps Raft peers per node at two, and
the chance that three random failures lose a shard low. A node's first view must come from a linearizable read: a deposed
leader's old view would make it delete copies that it was given since.

## The parts of the view, and the waits for a plan

| Part of the view | What it holds |
|---|---|
| Topology | The nodes and their [cells](../docs/internals/scale.md#cells), each shard's replicas, the tokens' hashes, the cluster's [level](../docs/guides/upgrading.md), and the nodes under maintenance |
| Schedule | Each retained day's plan, secret and last publication |
| Progress | The published minute with a digest for each counter shard, the agreed minute that is being saved, and the test clock |

For example, Tuesday is planned on Monday at 23:00, from Monday's release of 22:55. The noisy measure of how much listeners played sets
Tuesday's [caps](../docs/reference/configuration.md). The listed rows give Tuesday's [known keys](../docs/internals/accuracy.md#known-keys)
and [prices](../docs/reference/configuration.md). If its rollups need the catalogue, the plan names the one that is stored at that
moment. A day takes no events without a plan, so a wait ends at 23:50 (earlier under a longer earliness), or 10 to 20 s after it began if that is later:

| What is missing | What the leader does |
|---|---|
| The release | Waits, after an outage up to 2 minutes more for the first release. Tuesday then keeps Monday's caps, and has no known keys or prices. |
| Its own copy of the catalogue | Hands over to a member that has one. Otherwise it waits for the copy, for 10 minutes at least. |
| Every copy | Waits, and `status` says what is at stake. Tuesday then has no rollups from the catalogue and no watch list. |

Catalogues, known keys and prices are too large for the view, which names these files by their SHA-256. A majority of the controller's nodes
syncs such a file before the view names it. Every node then copies it, and replaces its copy if that is deleted or damaged (`SharedFiles`).
A node lends a large file to two others at a time. The rest ask their neighbours, so each finished copy becomes a source.

## How many shards there are

**Ledger shards are few,** since each Raft group has a fixed cost. A cluster starts with one for each node, or two on a lone node. If the
controller's machine has eight or more processors, up to 48 nodes start with two each, except on a test clock. As nodes are added,
shards split until there are one and a half to three a node. A split happens as a minute ends, and a shard is never split and moved at once.
A shard also splits when it grows too large. Hashing makes all shards reach that size together, and a split makes events wait, so those splits are spread over as much as 45 minutes.

**Counter shards never split.** Counts start from zero at midnight anyway, so each day's plan has its own number of them: four for each node
that holds shards, within 48 to 128, or one for each node if that is more. The number never falls. So 6 nodes have 48 counter shards, 20 nodes have 80, and 200 nodes have 200.

A node that answers may still be of no use in a failover. `admin.Impairment` lists the reasons, and readiness, `status`, maintenance,
placement and fitness to lead all judge by it.

# Full memory

## The problem

Nine servers at 750,000 events a second stopped all ingest when one node's memory was full. A follower applies whatever its leader
logs, so a leader refused events if any of its shard's nodes was full, and one stuck shard stops a producer. A dead node did less harm.
Three added nodes bought 30 s, because moves evened out the number of copies and ignored memory. And a repair could fill a survivor to
the brim, which stopped ingest for 67 s.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A full node stops its replicas, like a dead one | Entries are then on two disks, and one more fault stops the shard. Behind the restart gate, a peer's restart would too. |
| It stops applying, and keeps its state | That frees nothing, so the node's other copies and its counters must stop as well. A stale state stays in reach of the feed. |
| Each node decides by itself to unload | Nodes fill together, so all three copies of a shard would unload at once. A restart would also forget the decision. |
| **The controller names one member of a shard that only stores** | It takes a heartbeat or two, so it starts at a 32nd of memory before the limit. Without a controller, a full node refuses as before. |

## The design

[Later](storing-copies.md), every shard got a storing copy, changes needed no restart, and the erasure that is left open below was mended.

- **A run of a replica either applies or only stores** (`ReplicatedMachine.storesOnly`). Changing is the cure that the supervisor has for everything:
  stop, and start again. A storing run has no machine state and no outbox, so there is nothing stale to answer from.
- **It must stand for election.** The first idea was to pause its elections. But an entry may be committed on the leader and the storing
  copy alone. If the leader dies, the storing copy refuses the third its vote, and nobody leads. So it can win, passes on its log,
  and hands over. Its owner never sees it as a leader.
- **It copies the leader's snapshots**, since it cannot write one. Otherwise its log would grow for ever, and after midnight it
  could load only by way of the old day's peak.
- **Three marks** in `NodeMemory` keep copies from going back and forth: arrivals leave an eighth, moves begin at a tenth, and unloading at a 32nd.
- **Memory on its way counts.** `MemoryForecast` adds copies that are arriving or still loading, and takes off those that are leaving.
  Without the latter, a node that needed to lose two copies lost three, as its report lags a move's end.

The same state can serve a third copy that never decides, by setting `LedgerShard.storing` for every shard. A restarted copy that votes
while it loads needs one more step: today a run loads before Ratis starts.

## Measured

Local clusters on a 32-core machine at a load of 50 to 70, `generate --shape even`, `caps.points = 120`, with each node's share set by
`-Dhushcount.memory.bytes`. One run each. The generator does not check counts; the simulation does.

| Nodes' shares, MiB | Events a second | What happened |
|---|---|---|
| 700, 2,500, 2,500 | 20,000 | The warning came at 75 s, the first unloading at 100 s, and all six copies only stored from 116 s (before the fix of the buffers, below). The rate never fell: the worst p99 of any 5 s was 0.72 s. A fourth node was added at 145 s, and at 170 s `status` showed no problem. |
| 800, 800, 800 | 20,000 | Each unloaded two copies. Ingest stopped at 326 MiB of listeners, where three deciding copies would have stopped at about 230. Releases went on. |
| The same, and then 2,500 | 10,000 | The fourth node took over 13 s to start, and ingest had stopped for 8 s when it took its first copies. Its six copies were in place 35 s after `add-node`. Ingest went on until 540 MiB. |

The simulation's `FULL_MEMORY` fault now keeps a node full until a batch sent after it filled has every verdict. `SoakTest` has a storing member in
half of its rounds.

## What went wrong

- **Unloading freed nothing, at first.** A node dropped 138 MiB of listeners, and its footprint stayed level. Each restarted replica read its log
  segments with `Files.readAllBytes`, for which the JDK keeps a direct buffer of the file's size in the thread: 176 MiB in all. Every
  restarted node had paid that. Segments are now read in pieces.
- **The first choice of who unloads was final.** After a fourth node joined, one small node decided three shards and another one, and the former
  stopped ingest again at once. A storing copy now loads if it can just bear it and a fuller member needs the turn.
  That is still greedy: the last run ended with three, two and two deciding copies on the small nodes, where two each was possible.
- **A backlog overshoots.** When a full node has room for a moment, the waiting events all come at once, and leaders hear of it a second late.
  That took one node 51 MiB beyond its limit, of the 100 MiB that are kept above it.

## Left open

- A storing copy cannot tell which entry asked for an erasure. It closes its log segment at each copied snapshot, so the segment that
  holds the end of a forgotten day stays until the leader's next snapshot, or until the copy loads.
- A shard with two full nodes refuses events, although one deciding copy could go on. A second storing copy would make one failure stop releases.

## A node without a controller

`/metrics` and `status` need a token, and tokens are in the view, so a node without one answered both with a bare 503. Checking against the
tokens in `node.json` would have revived revoked ones for good, and would not know the monitor's. So a node saves its last view's hashes, and uses them
for those two paths only, until it has a view. `status` stays a 503 there, since scripts take a 200 for the cluster's state.

`/readyz` stays 200 when memory is short. Nodes fill together, and a balancer that dropped them all would stop the reads too. It needs
no token, so its warnings carry no figures.

A node compares its clock with the nearest of two peers', so that one wrong clock accuses only its own node.

## The figures of 3.0.0

[Judging once](judging-once.md) has replaced this design.

One run each of a local cluster on a busy 32-core machine, under `generate --shape even` with `caps.points = 120`. Each node's share was set by
`-Dhushcount.memory.bytes`. These runs check no counts; the simulation's `FULL_MEMORY` fault does.

| Nodes' shares, MiB | Events a second | Result |
|---|---|---|
| 700, 2,500, 2,500 | 20,000 | The small node filled, 25 s after its warning. Ingest kept its rate, with an ack p99 of at most 0.72 s in any 5 s. `status` was clear 25 s after a fourth node was added. |
| 800, 800, 800 | 20,000 | Ingest stopped at 326 MiB of listeners. The nodes began to unload at about 226. Releases went on. |
| 800, 800, 800, and then 2,500 | 10,000 | The added node had its six copies 35 s after `add-node`. Ingest waited 8 s before its first, and went on until 540 MiB. |

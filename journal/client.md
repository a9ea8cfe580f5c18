# The client and the batch format

## The producer hashes

Ratis had been measured at about 1.0 µs for 30 logged bytes, over three copies, so bytes per event are the first cost
of ingest. A UUID event id and a UUID user take 72 bytes. The producer sends a 96-bit listener hash and a 64-bit
fingerprint instead, and the time as a difference from the previous event. With a 22-character track and a region an
event is 47 to 49 bytes, and the leader logs the batch as it came. A dictionary of values was not tried: a batch from one
of 200 producers to one of 144 shards holds about a dozen events, which share few tracks.

With 40 million listeners, 64 bits would merge some pair on about one day in 23,000; 96 bits make that negligible. The
fingerprint's key is mixed with the user's hash, so the user is hashed once and never concatenated with the id.

## Few requests, without a fixed delay

At 1.5 million events a second, each pair of one of 200 producers and one of 48 nodes carries 156 events a second. One
request in flight for each node is not enough of a brake: with 20 ms answers each node would get 10,000 requests a
second, of three events each. A fixed delay of 250 ms would cure that, but a lone event would wait for nothing.

So small requests are rationed. An idle client has credit to reach every node at once, a busy one earns a request each
10 ms, and a node with 512 events waiting, or any that waited 250 ms, goes regardless. In the simulation that fleet's
producer sends each node under five requests a second. On a real three-node cluster, 40 lone events took 12–44 ms, with
a median of 18, apart from the first at 142 ms.

The limits that `DispatcherTest` first set for this, under five requests a second and no wait of 300 ms, were later widened three
times (450, 400, 550 ms) to follow a longer round. They are back, and the round at 48 nodes is 0.27 s again. That has a price: 200
producers send each of 48 servers 740 requests a second instead of 380, for half the wait. The test's limit on what a busy shard is
sent in a minute had also gone from 80,000 events to 100,000, since the window never fell below 512: it sent 90,470. A window
that is refused at 512 now falls to 64, and the first limit holds.

## A silent leader

A short time-out finds a paused leader quickly, but it also resends everything to a leader that is only slow, just when
that hurts most. Instead the batch stays in flight for up to 8 s. After 0.6 s the client sends the shard's other
replicas an empty batch, which asks who leads, and moves only when they name another node.

On three real nodes at 10,000 events a second, on a shared machine, the longest wait for a verdict was 1.25 s and 1.58 s
for two pauses of 8 s, and 1.53 s for a `kill -9` of the node whose URL the client had. All 700,000 events were counted.

Shards of one node share a request, and so its answer. A shard whose last attempt failed travels alone, so a stuck shard
delays its neighbours once. Events that come back as `retry` go to the back of the queue, so that one listener who is
being shed cannot block a shard.

## CPU per event: a miss

The aim was 0.2 µs. All figures are from `bench/run client` at 1.5 million events a second, on a shared machine.

| Version | µs an event |
|---|---|
| First: queues of references, encoded at sending time, on virtual-thread RPC, woken for each message | 0.80–0.85 |
| Selector RPC, and a step every 5 ms while busy | 0.63–0.69 |
| Encoded as they are routed | 0.43–0.49 |

The machine's load differed between rows. Run side by side under the last version, the two RPC layers cost the same per
event, so the second row's gain is not the selectors'.

The first guess was that hashing would dominate. It was the gathering: each shard's events lay scattered over buffers
that another core had written, and over 40% of the profile sat on those reads. Reading each buffer once, in order, costs a
second copy in memory (130 bytes an event instead of 80).

That left 0.14 µs on the caller's thread, 0.18 on the engine's, and 0.10 in other threads and the compiler.
[client-runs.md](client-runs.md) goes on from there.

At low rates the cost follows time, not events: 7,500 events a second to 48 nodes took 15% of a core, 20 µs an event.

## Bugs found

The dispatcher has no thread or clock, and runs in a seeded simulation with kills, pauses, lost answers, splits and
changes of fields. One test there showed that a client that had been idle called events invalid for lacking a field that
the cluster had since dropped, because nothing ever told it that its route was stale. The route is now fetched each minute
even when idle, which leaves a window of a minute. HTTP ingest hands the engine each new route, and has none.

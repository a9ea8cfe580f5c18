# From 7 nodes to 800

## The problem

No run had had more than 7 nodes, and one run of 1,000 machines could be afforded. So whatever grows with the cluster had to
be found on one machine first. On the one-core machines a small request and its reply cost the sender 55 to 107 µs, so a
node that talks to 800 others must count its messages.

All figures here are from a shared 32-core machine, with a load average between 50 and 300. Counts are reliable. Times are
pessimistic and differ severalfold between runs.

## Three instruments

| Instrument | Real | Imagined | Reaches |
|---|---|---|---|
| `bench/run scale` | Everything | Nothing | 48 to 100 nodes |
| `bench/run shuffle` | One node's outboxes, feed, TLS and counters. Its 800 peers are all itself, so it pays for both ends of every poll, as a real node does. | Raft, the controller, other machines' delays | Any size |
| `bench/run controller` | The controller's five nodes, and every other node's link to it | The shards | Any size |

800 whole nodes in a few processes were ruled out on paper: 86,000 threads and 640,000 connections.

## Counts

For each node and minute, at 4,000 events a second and node from 8 producers, before the changes below:

| | 12 nodes | 48 nodes | 800, from the stand-ins and the rules |
|---|---|---|---|
| Polls for rows | 672 | 2,785 | 7,186 |
| Raft appends and heartbeats | 2,048 | 2,968 | The same |
| Clocks and room | 247 | 235 | The same |
| Reports and views | 111 | 106 | About 35 |
| Connections held to a node | 18 | 82 | 800, and 200 from producers |
| Threads | 106 | 108 | The same |
| Idle CPU, just after the start | 13% | 9% | |
| The controller's deciding, CPU s | 1.8 | 2.6 | 6.1 for the leader's whole process |

[The runs of 1.0.0](runs-of-1.0.0.md#large-clusters) have the counts after them. Everything but the polls, the connections and the controller's
own work is flat. The polls grow until 83 nodes and then slow down to stay near 100 a second. Since the outbox keeps only
its last few chunks in memory, a poll is also answered once five are waiting. At 800 nodes that took the polls from 7,186 to
15,825 a minute, and the shuffle from 0.17 to 0.24 of a core, with other changes between the two runs. Letting those reads go to the
disk instead was not measured.

## What grew, and what was done

Most of these were found by reading the code with 800 in mind, so their old costs are estimates. The two in bold were found by
running the stand-ins.

| Part | Cost at 800 nodes before | Now |
|---|---|---|
| Polls' timing | All polls of all nodes ended at the same instants: 10 s of rows at once, the last time 0.4 s before the seal | Each pair has its own phase. Gaps shrink by 2.5 times towards the end, and the last is 0.8 to 2 s. |
| Polls after a close | 800 at once, onto nodes that were still closing | Put off by up to 3 s |
| Hedging | Every pull that was 0.3 s overdue asked another copy, so a busy node tripled its own messages | 0.25 s plus 1 ms for each pull still overdue: only stragglers are hedged |
| Two shards of a node sealing over 20 ms apart | A second round of 800 polls | The first waits 0.5 ms longer for each held poll |
| An arrival at the counters | Rebuilt the set of all 1,600 cursors for each copy | Opens the next pull. The whole set is compared twice a second and after a close. |
| TLS at a node's start | 1,600 handshakes at once, against a 10 s limit | Spread over 22 s |
| Roster, while there is no leader | 60 KB of JSON from each controller node to each node, 2 to 10 times a second | Sent only if newer |
| **Asking one other node for the roster** | A new connection in every round: the stand-ins ran out of file descriptors | Every 25th round |
| Looking for the leader | Two calls from each node every 20 ms: 80,000 a second | A round of all members, then 2 ms for each node |
| **The same, after a first fix** | With a pause after each member, a call ran out of patience at the fourth, and the next began at the first. The leader was the fifth, and 255 of 795 nodes never found it. | The next call goes on where the last stopped |
| A whole view | About 0.6 MB to each node | Compressed to 105 bytes for each node in it |
| The controller's leader | 800 reports and 800 views at each release, on a core that also had its own 800 polls | From 256 nodes on its five nodes hold no shards, which costs 0.6% at 800. It plans once a second, and not while a release is due. |
| Waiting for a test clock | One node asked all others every 5 ms | The question is held until there is an answer |
| A producer's requests | Four a second to each node: 3,200 a second from a producer, 800 to a server | A round of all nodes takes 0.37 s at 48 nodes and 0.75 s at 800: 1,070 and 270 a second. Probes have their own ration. |
| A producer's start | An HTTPS request for the route to every URL it was given | To 16 |

Threads that a release waits for (feed, counter, reporter, controller) now have a higher priority. That was not measured
on its own.

Left as they were:

| Part | Why |
|---|---|
| A slice for each counter shard in each chunk | 2,400 reads of about 800 bytes for a chunk, and a 5 KB header on 600 KB of rows. Serving was a tenth of the shuffle's CPU. |
| 1,600 cursors in each checkpoint | 27 KB a minute and shard. Reports and digests carry only their hash. |
| Raft's heartbeats, clock samples, questions about room | They go to a node's two to four Raft peers only |
| Linearizable reads | One request for each asked node at a time, and the leader shares its rounds among them |
| Connections | An idle one takes 5 KB of heap |

## Direct or two hops

The shuffle is what grows: N messages for each node at the seal. In a square grid of relays a node would send 2√N, and each
row would cross the first hop once and the second three times. [The experiment](../experiments/two-hop-shuffle) measures only
the carrying, over real TLS, for a node that gets 170,000 rows a second. One run:

| Nodes | CPU ms a minute, direct | Two hops | CPU ms from the seal on, direct | Two hops |
|---|---|---|---|---|
| 192 | 770 | 441 | 10 | 5 |
| 800 | 569 | 536 | 36 | 5 |
| 4,000 | 1,850 | 1,040 | 194 | 9 |

The compiler was still at work in the first row. Messages sent back to back on loopback cost 45 µs a pair here, and perhaps
200 µs on the real machines. Even so, two hops would save about 0.15 s of lag at 800 nodes, and no CPU to speak of. In return
a release would wait for the slowest ledger *and then* the slowest relay, and a relay's death would need a failover of its
own. The direct shuffle stayed, until [cells](cells.md).

## The prediction for 800 servers at 45 million events a second

Made before any large run. "Real" doubles or triples the local CPU time, for slower cores that are shared with the ledgers
and the network's tunnels.

| Stage | Measured here | Predicted on the slowest real nodes |
|---|---|---|
| The last ledger's seal | 0.04 s on 12 quiet nodes, 0.2 s on 3 busy ones | 0.3 to 0.6 s: the worst of 1,590 |
| 800 answers, the last rows, and closing | 0.20 to 0.37 s, at 17 to 24% of a core through the minute | 0.7 to 1.1 s, overlapping the seals |
| 795 reports, the log and the witnesses | 0.12 to 0.28 s until the first node knows | 0.15 to 0.3 s, as most reports have come by then |
| Telling every node | 0.10 to 0.26 s more | Not on the path of `latest`, which asks the leader |
| Lag | | **1.2 to 1.9 s**, and 0.3 s more for a first top from 795 nodes |
| The controller's leader killed at the minute's end | 2.4 s until all were told | 4 to 7 s if it falls silent instead |
| Eight servers of a zone die | Not run | An election and a hedge: 2 to 4 s |
| Start | `init` 31 s, every node had a view after 42 s | The same, and 10 to 30 s for a producer's 800 handshakes |
| A producer of 225,000 events a second | 39% of a core, verdicts after 0.76 s | Near a whole core on a slow machine |

The prediction holds only while every node keeps up. Listeners are spread evenly and machines differ twofold, so the slowest
of 265 triples sets the rate.

## Where the lag is

There was no fixed delay to cut, even before these changes: on 12 quiet nodes the first seal came 0.013 s after the minute's end, the last at 0.035 s, and
the release 0.01 s after the last close. On 3 nodes at 700,000 events a second, the last seal came at 0.07 to 0.23 s, the
copies closed at 0.41 to 0.90 s, and the release followed the second copy by 0.05 to 0.15 s. So lag is mostly the counters'
closing, which is in [counter-storage.md](counter-storage.md). Two copies of three are enough, and rows come from a
ledger's leader, so no slow follower or third copy is waited for.

On 48 nodes the best minute had its last seal at 0.23 s on the slowest node, closed at 0.28 s and was known everywhere at
0.32 s. Other minutes took 1.1 to 6 s, growing with the machine's load, and every stage stretched alike. For 48 real one-core
nodes at 4.5 million events a second the prediction is 0.6 to 1.1 s: 0.2 to 0.4 for the slowest seal, 0.3 to 0.6 for closing
(0.24 and 0.42 s in `bench/run shuffle --nodes 48 --rows 280k`, before closing was tuned), and 0.1 for the controller.

On a machine of their own, 48 nodes at 96,000 events a second had lags of 0.18 to 0.31 s in six minutes. The slowest seal came at
0.12 to 0.15 s, closing added about 0.01 s, and publishing 0.04 s. So the long lags before were the other work's.

[On separate machines](real-machines.md), 48 servers had lags of 0.57 to 0.90 s on one day, as predicted, and of 2.0 to 2.8 s on another, when they
were saturated. The prediction for 800 is untested, as that run failed, but it was too hopeful: 192 servers already took 2.2 to 4.3 s.

## A storm of connections

When 97 nodes joined 3 at once, on real one-core machines, a release came 15.5 s late, and the controller's leader timed out
four times. On one core, virtual threads have one carrier. TLS handshakes ran on it, and so did every time-out and every call of
a node to itself: its own rows, report and witness. Those waited behind the handshakes.

The reproduction had three nodes at 30,000 events a second, each on a core slowed to about a third. Two nodes joined just before
a minute's end, and each old node got 200 new connections within 3 s. Each figure is one run.

| | Release lag | Slowest acknowledgement |
|---|---|---|
| Before | About 39 s, with the same time-outs | 1.6 s |
| Handshakes and calls to self on threads of their own | 0.4 s, and 2.4 s with 800 connections | 0.9 s and 1.8 s |
| Also the pacing below | 0.4 s, and 0.7 s with the two joining earlier | 1.2 s and 1.5 s |

The real run's acknowledgements of 7 s did not appear here, so their cause is not proved.

A cold start is worse, because every node dials every other. Two fresh JVMs on such cores dialled each other 800 times:

| | Connections of 800 that opened in 50 s |
|---|---|
| Before | None: each handshake ran into its 10 s limit and began again |
| Own threads at high priority, begun handshakes first, then the newest | 7 to 30 |
| Also 30 s for a begun handshake, and 8 dials at a time | None |
| The same with 2 dials at a time | 271 to 418, after stalls of 15 s |
| The same with 4 dials at a time and normal priority (chosen) | 142 to 194, at a steady rate |

In 100 s the chosen form opened all 800 in four of four JVMs, after 81 to 89 s. The old code opened 0 and 299.

A high priority was the wrong guess. It starved the carrier, which passes each begun handshake on, so new ones were started and none
finished. The chosen form was slower than the best, but is not one step away from a standstill. The compilers took 62% of its CPU time.

## Ten times the largest size

At 2,000 servers, ten times the largest cluster that carried a load:

- The first thing to break would be a shard in trouble. Every node and producer asks its three nodes, and at 800 that
  [kept one triple from electing a leader](real-machines.md#997-machines). Pulls now slow down with the cluster's size, but
  nothing rations new connections to a node that restarts.
- A cold start would be 4,000 handshakes for each node, which is some minutes on one small core. A node's first wide read would open 2,000 more.
- Every batch and release waits for the slowest triple, and among 670 some would always be slow. Shards would need sizes that follow their machines' speed.

At 8,000, ten times the largest that started:

- A node would hold 16,000 connections, past the server's limit of 8,192, and its seal round would take 0.4 to 2 s. That
  is where two hops win.
- A slice would hold three rows, and a chunk's header would be a twentieth of its size.
- One leader would hear 8,000 reports and send 8,000 views of 80 KB at each release, 640 MB. That needs a tree, or digests
  kept with the shards.
- A producer would send 10,700 requests a second, of 21 events each. It would need gateways that sort events by node.

## Wrong guesses

- The 640,000 connections and the slices looked like the danger. Neither mattered. Both bugs that would have stopped a large
  cluster were in the retries while the controller has no leader, and changes meant to help large clusters had made one worse and caused the other.
- The lag was expected to be timers. It was work.
- Many nodes on one machine were expected to be merely slow when starved. At 0.15 of a core each, with a load average of 260
  to 400, runs of 24 and 48 nodes collapsed into elections, and one of 12 nearly did. The one 48-node run before these changes
  held, on 0.27 of a core each. Whether the threads' new priorities made starvation worse is not known.

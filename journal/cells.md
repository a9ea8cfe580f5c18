# Cells and two hops

## The problem

Every node talked to every other node and every producer. [The run of 800 servers](real-machines.md#997-machines) died when all of them asked
one leaderless triple, and each earlier storm had been mended with one more pause that grew with the cluster. The aim was at most 128 peers for a
server of 1,000, and at most twice the messages that it has at 48. [Results](results-of-4.0.0.md#large-clusters) has the figures.

## One grouping

| Option | Verdict |
|---|---|
| Cells of three that replicate, inside larger groups that relay | Not built. Two things to keep stable, and a dead node's copies would have nowhere to go in their cell. |
| A grid computed from the roster's order | Not built. One node that leaves would change most nodes' peers, and shards would not follow. |
| **One cell of about the square root of the nodes, named in the roster** | Chosen. A node has its roster before its first view, so even a cold start is relayed. One cell is the direct design, with no second path to keep working. |

A shard belongs to the cell of its newest copy. So it changes cells with three ordinary moves, and needs no state of its own for that.

Counting a cell's room by its nodes was wrong: with zones of 4, 3 and 3 the small zones carry a third more than the large one, and so more than the mean. A
cell now counts for what its small zones allow. The price is that an odd node is under-used: of 100 nodes the emptiest has 52% of the mean, and the fullest under 110%.

## Events

A relay that passes each request on as it comes saves nothing: a leader still gets one message for each producer. The door must merge, and so wait.

| Question | Options | Chosen |
|---|---|---|
| When does the door answer? | With all verdicts, so that one stuck shard stops its cell; or with `busy` for the slow ones, so that they are sent twice | With what it has after a round and 0.3 s, and a ticket for the rest |
| How long does a ticket wait? | As long as an envelope: the doors of a leaderless cell then had 1,212 messages a second, against 474 in a calm minute | Until there is news, or 5 s |
| When does a producer change doors? | After two failed letters, and one door further every 12 failures: a server then had up to 225 peers in an incident | After a while without any answer, and one door further every 40: at most 146 |
| Who changes in the client? | The lanes, or a layer beneath them | Beneath. Retries, probes and try numbers are as they were. |

With 200 producers, direct traffic and two hops have about the same messages at 24 and at 48 nodes. That is no accident: a direct server's messages follow the producers and
their round, and not the cluster. What grows is the connections, and the producers' own requests. In the simulation a cold direct cluster spends its first seconds on
handshakes, and the old client had to lengthen its round to 0.75 s. Two hops cost half a round of latency, and one more copy of the bytes. By the simulation's costs
that copy is about 7% of a small core at 150,000 events a second, which was not measured. So clusters stay direct up to 63 nodes. **The line has not been checked on real machines.**

## The controller

A single head for a cell would hold all three copies' reports of its shards, and its silence would delay the release. With three, two copies of each shard
still report. The leader then has 90 callers at 1,000 nodes.

In the first sketch, heads served views from their own parsed copy. One head with a flipped bit in a day's secret could then have made two copies agree on wrong noise. That
showed on reading the simulation's fault for it. So heads pass on the leader's bytes, and share only the wait.

Reports can now overtake each other, so they carry a serial number.

## What the simulation found

- Until it had a view, a node compared its clock with the controller's five. That was one line, far from the controller's code. At 1,000 nodes its handshakes kept the
  controller from electing a leader for 30 s. It now takes 3 s.
- Clock samples and questions about room were suspected, and are innocent: 15 to 20 messages a second at any size, to Raft peers only. They stay.
- With no cells and no pause between questions (`bench/planted/polling-storm.patch`), a cold start of 96 nodes never published. A triple without a leader got tens of
  thousands of messages a second and had no time for its election, as on the real machines. That was with two ledger shards a node. With one, the same cold
  start got through, and the storm takes a leaderless minute: 11,899 messages a second at 66 nodes, and 98% of the core that was left.
- A node that was cut off from its cell had no relay for its reads, and dialled every other. It now goes through its counterparts, which took the most peers
  in that minute from 149 to 84 at 144 nodes. **In the minute after the cell heals, one server still has nearly all nodes as peers.** The guess is that the first relay
  for rows that is up again gets every source. That is open.
- The judge of refusals was quadratic in a listener's events, and kept large runs from ending.

## The simulation's speed

Five minutes of 1,000 nodes were to take a quarter of an hour. With two ledger shards a node they took 45 minutes on a busy machine. Three fifths of that is the rows: each of 1,000 nodes
keeps a cursor for each of 2,000 ledger shards, and advances it for each chunk. For a real node that is little, but one thread does it for all. The scheduler is a tenth. A
relay that merged its cell's streams into one would cut both, and was not built.

## How cells change, and the timings of two hops

| When | The controller |
|---|---|
| A node is added | Puts it in the smallest cell, preferring one that lacks its zone |
| A node leaves or dies | Rebuilds its replicas within its cell. If the cell cannot take one, or another cell offers a further zone, the whole shard moves. |
| A cell is half as large again as it should be | Splits it, keeping together the nodes that share shards |
| A cell is only half as large | Merges it with the next smallest. Below 192 nodes, all cells merge into one. |
| Cells carry unequal loads | Moves whole shards between them, one replica at a time |

| Traffic | Its way | If the node in between fails |
|---|---|---|
| Events | A producer sends one envelope to a gateway in each cell, which the code calls a *door*. The gateway merges what all its producers have for a node into one message a round. A round lasts 6 ms for each node of the cell, up to 250 ms. A request of 24 KiB or more, which is about 500 events, goes directly. | The producer takes the next node: at once if the connection breaks, and otherwise after 1.2 s of silence. It tries its own gateway again every 20 s. A leader that only the gateway cannot reach is reached through a follower. |
| [Rows](../docs/internals/shuffle.md#two-hops) | Through the node at the same position in the other cell | Another node of that cell stands in. |
| Reports, views, `latest` and `status` | Through one of the cell's three *heads*, which talk to the controller for it. As a rule, each replica of a shard has a different head. | The node asks the next head, or the controller itself once all three have been silent for two heartbeats. |
| Reads and verdict totals | Through a node of the asker's own cell, a different one for each replica of a shard | The read asks another replica, or goes through another node. |

Operators' orders, backups and the copying of shards go directly. So does a Java client of 1.0.0, which knows no cells.

The node in between changes nothing: events keep their producer's [try numbers](../docs/internals/wire-format.md#try-numbers), views keep the leader's
checksum, and reads are still checked against the published digest. One slow shard holds up the others of its cell for at most a round and
0.3 s. A gateway has at most four messages in flight to a node that does not answer, so a shard in trouble is asked less than a healthy one.

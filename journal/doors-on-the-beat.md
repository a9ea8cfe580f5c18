# One beat for clients, doors and leaders

## The problem

On 258 one-core servers a typical verdict took 0.58 s at any rate, and a server was 43% busy at 17,000 events a second. A leader needs 20 to 30 ms from its last batch to its answer.
The rest was waiting. The client, the door and the leader each gathered events on a timer of its own, and a caller's buffer waits for the slowest of all shards, so it paid nearly each timer in full.

48 real servers in cells of 12, with 96 producers, showed where the fixed cost lies. At 17,000 events a second each had 740 packets in and 870 out, its tunnel took 9% of the core, and the threads of rpc took 5%.

| Calls that a server makes in a second, each with an answer | Measured on 48, at 17,000; at 58,000 | On 258, by arithmetic | The same on the beat |
|---|---|---|---|
| Door to leader | 133; 121 | 156 | 47 |
| Envelopes that it takes from producers | About 35 | 35 | 39 |
| Credits for rows | 10; 25 | 15 to 45 | The same |
| Raft's appends and heartbeats | 13; 14 | 14 | 6 appends and about 10 heartbeats |
| All others | 13 | 13 | 13 |

Both ends send and receive, so a call costs the cluster four messages, and about as many bare acknowledgements. The second hop was two thirds of all.

## The design

All three gather on the wall clock's `Beat` of 160 ms. Clients leave a little before it, doors 15 ms before it, and a leader logs once its usual number of parts has come. So an event waits once.
A client of more than 13 nodes, or of cells, takes every second beat, which is about the rate of requests that it had. All producers take the same beats, so doors and leaders have nothing to do on the others.
No message changed. A released client, or one with a wrong clock, waits for the door's and the leader's next beat.

| Option | Outcome |
|---|---|
| Shorter timers | Not built. Messages and log entries grow as the waits shrink. |
| Cells on every beat | Not built. By arithmetic a verdict takes 0.19 s in place of 0.32, but the second hop falls by 40% in place of 70%, envelopes double, and a leader has 100 ms to answer before its producers miss a beat. |
| A lane that missed its departure leaves as soon as it is answered | Built first. It then stayed out of step for good: each batch waited a beat at the leader, and so missed the next departure too. Such a lane now waits for the next beat that it can make. |
| A leader that logs at once whenever it has saved up an entry | With a stream on every second beat it always has. The first part of each burst went alone, and the median was 0.39 to 0.50 s where it is now 0.33. |
| Four doors in a cell, which take turns | Not built. It would cut the second hop to a quarter again, but needs four times the producers' connections, and puts four times the bytes through one core at once. |
| Several batches in flight for a shard | Not built. Keeping a listener's order would take a new message, and on the beat a batch is answered before the next is due. |
| Rows only every 2 s | Not built. It would save about 1% of a core, but at 58,000 events a second a relay would send 10 MB at once, ahead of verdicts. |
| No checksum under TLS | Not built. It is 1.2% of the JVM's time, but released peers demand it, and it also guards the copies on both sides of the cipher. |

Three smaller changes came with it, and were not timed alone.

- A door's round ran on a virtual thread, which has the lowest priority of a node. It now runs on the alarms' thread.
- One request of 24 KiB made a client connect to the leader. After any stall of 3 s every producer has one, and the 48 servers had 76 to 97 producers' connections each, where a door should have 8. It now takes 256 KiB in a row.
- A producer's secret was hashed twice for each request, which was 1.1% of a node.

## On one machine

Each cluster ran once, in turn with a6baff4c, on a busy machine, with TLS and without the ahead-of-time cache. The two figures of a cell are two windows of that run. The new build also had the leaders' other savings, so only the threads of rpc show this change alone.

| | Ack p50, ms | Ack p99, ms | Threads of rpc, % of a core | The load's process, % of a core |
|---|---|---|---|---|
| Three one-core nodes, 16 clients, 180,000 events a second: before | 208, 216 | 336, 529 | 4.7, 4.1 | 26, 26 |
| On the beat | 165, 149 | 688, 258 | 2.9, 2.8 | 28, 28 |
| The same with 32 clients and 130,000: before | 198 | 314 | 5.4 | |
| On the beat | 157 | 319 | 3.1 | |
| Twelve nodes on four cores, in two cells, 60 clients, 60,000: before | 270, 282 | 671, 708 | 3.6, 3.5 | 43, 40 |
| On the beat | 323, 328 | 532, 1,656 | 2.0, 1.9 | 24, 20 |

In the cells, a door's calls fell from 70 a second to 18. **But the median rose there:** a cell of six had a round of only 36 ms, and with two doors a client was hardly rationed. The beat's 0.33 s should not depend on the cluster's size, where the old waits grew with it.
The p99 of 1,656 ms was one stall, which was not traced.

FLEET

## A zone's return

On those 48 servers a zone came back after 35 s. The servers that had stayed were saturated for 40 s, and sent 30 to 48 MB a second where 9 is usual.

The first guesses were that recounting, which has a release's priority, starved the verdicts, or that handshakes did. The threads' times showed neither: counting took 6% of a returning node, and handshakes 3%.
The next plan was to pace all catching up. But the counts of calls showed that every shard had offered one snapshot, that each returning node had fetched 1.7 GB, and that none had installed any.

A member that is silent for 15 s loses its vote, and is added again when it returns. Ratis starts such a newcomer at index 0. That entry was long gone, so the leader offered its snapshot, and only then asked where the member's log ended.
The member caught up from the log, went on copying, and threw the copy away. The leader now asks first. `StateFilesTest` counts the offers.

Three local nodes under 130,000 events a second showed the same after a cut of 35 s, once each: 3 offers and 532 pieces of up to 1 MiB before, and none after. From 5 to 15 s after the return the two that stayed used 34% of a core before and 25% after, compilers aside.
No wait after the return exceeded 0.7 s with either build, since a local network costs little.

## What stands in the way

- **0.1 s is not met.** An event waits half a gap, which is 80 or 160 ms, before any work begins. Halving the beat costs a server about 2.5% of a core for its log alone, and doubles its requests.
- Catching up from the log is still not paced, and shares the network with verdicts.

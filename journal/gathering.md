# Gathering at clients, doors and leaders

## The problem

On 258 one-core servers a typical verdict took 0.58 s at any rate, and a server was 43% busy at 17,000 events a second. A leader needs 20 to 30 ms from its last batch to its answer.
The rest was waiting. The client, the door and the leader each gathered events on a timer of its own, and a caller's buffer waits for the slowest of all shards, so it paid nearly each timer in full.

48 real servers in cells of 12, with 96 producers, showed where the fixed cost lies. At 17,000 events a second each had 740 packets in and 870 out, its tunnel took 9% of the core, and the threads of rpc took 5%.

| Calls that a server makes in a second, each with an answer | Measured on 48, at 17,000; at 58,000 | On 258, by arithmetic |
|---|---|---|
| Door to leader | 133; 121 | 156 |
| Envelopes that it takes from producers | Not counted | 35 |
| Credits for rows | 10; 25 | 15 to 45 |
| Raft's appends and heartbeats | 13; 14 | 14 |
| All others | 11 | 11 |

Both ends send and receive, so a call costs the cluster four messages, and about as many bare acknowledgements. The second hop was two thirds of all.

## The design

Busy clients all send at the same moments of the wall clock: every 160 ms, or every 320 ms to more than 13 nodes or through doors. So a door gets its envelopes in a burst. It forwards 50 ms after the first, and at most every 100 ms.
A leader logs once its usual number of parts has come, or 40 ms after the first, and earns an entry every 105 ms. Whoever is late follows as soon as that allows. No message changed, and servers' clocks play no part.

**The first design put doors and leaders on the wall clock too** ([the patch](../experiments/gathering)). It did well on one machine, where all clocks agree. On 48 machines they were 66 ms apart, and the median rose from 0.44 to 0.75 s.
A few senders were late at each stage, which cost a whole beat, and a buffer waits for the latest. Late parts also used up the entries that a leader had saved, which then never came back.

[A model](../experiments/gathering) chose the second design. With clocks up to 35 ms off it gives about 6.0.0's real medians. It makes the first design 0.2 s better than it was, so it lacks something, perhaps that a late lane's request held back the next departure. That hold is gone.

| Median wait, ms; a door's calls a second | 6.0.0 | One beat for all | Now |
|---|---|---|---|
| 48 servers, 30 ms for an entry | 490; 142 | 538; 65 | 356; 44 |
| The same with 90 ms | 638; 119 | 708; 57 | 545; 66 |
| 256 servers, 30 ms | 575; 163 | 668; 95 | 438; 97 |
| The same with clocks up to 160 ms off | 575; 163 | 756; 97 | 452; 149 |

| Option | Outcome |
|---|---|
| Shorter timers | Not built. Messages and log entries grow as the waits shrink. |
| Bringing the clocks together through messages | Not built. It needs a new call from clients, and a stalled door would still lose a beat. |
| An entry every 160 ms at most, as before | In an earlier form of the model the median was 50 to 110 ms longer. It would spare the extra syncs below. |
| Four doors in a cell, which take turns | Not built. It would cut the second hop to a quarter again, but needs four times the producers' connections, and puts four times the bytes through one core at once. |
| Several batches in flight for a shard | Not built. Keeping a listener's order would take a new message, and on the beat a batch is answered before the next is due. |
| Rows only every 2 s | Not built. It would save about 1% of a core, but at 58,000 events a second a relay would send 10 MB at once, ahead of verdicts. |
| No checksum under TLS | Not built. It is 1.2% of the JVM's time, but released peers demand it, and it also guards the copies on both sides of the cipher. |

Three smaller changes came with it, and were not timed alone.

- A door's round ran on a virtual thread, which has the lowest priority of a node. It now runs on the alarms' thread.
- One request of 24 KiB made a client connect to the leader. After any stall of 3 s every producer has one, and the 48 servers had 76 to 97 producers' connections each, where a door should have 8. It now takes 256 KiB in a row.
- A producer's secret was hashed twice for each request, which was 1.1% of a node.

## On 48 servers

They had one core each, cells of 12, and 96 producers of `bench/run fleet`. Each build ran once, on other machines, and had others' changes too. The last had no ahead-of-time cache, and slower hosts.

| | Before (a6baff4c) | One beat for all (9d0b28b7) | Now (a8fe36fd) |
|---|---|---|---|
| At 17,000 events a second each: the median server's idle time | 57% | 67% | 65% |
| Its packets; its tunnel's share of the core | 1,600; 9% | 1,030; 4.9% | 990; 4.8% |
| A door's calls; Raft's appends; the disk's flushes | 133; 12.5; 41 | 43; 12.6; 42 | About 40; **22; 70** |
| Producers' connections to a node | 81 | 13 | 12 |
| Ack p50, s | 0.44 | 0.75 | 0.42 |
| At 58,000: ack p50; p99, s | 0.56; 3.6 | 0.76; 1.2 | **1.3 to 2.3; 5 to 7,** with one slow machine saturated throughout |
| A zone's return at 31,000: the probe's longest wait; the load's p99, s | 4.2; 9.1 | 8.9; 14.6 | 4.2; 5.1 |

**So the fixed cost fell, and the typical wait in cells hardly did.** The leaders' extra entries take back about 3% of a core. They are more than the 9.5 a second that a leader earns. The likely cause is that two lone parts of a probe in a row restore all that it may save.

## On one machine

Each cluster ran once, in turn with a6baff4c, on a busy machine, with TLS and without the cache. The two figures of a cell are two windows of that run.

| | Ack p50, ms | Ack p99, ms | Threads of rpc, % of a core | The load's process, % of a core |
|---|---|---|---|---|
| Three one-core nodes, 16 clients, 180,000 events a second: before | 208, 216 | 336, 529 | 4.7, 4.1 | 26, 26 |
| One beat | 165, 149 | 688, 258 | 2.9, 2.8 | 28, 28 |
| Now, an hour later | 130, 126 | 263, 228 | 2.9, 2.8 | 25, 24 |
| Twelve nodes on four cores, in two cells, 60 clients, 60,000: before | 270, 282 | 671, 708 | 3.6, 3.5 | 43, 40 |
| One beat | 323, 328 | 532, 1,656 | 2.0, 1.9 | 24, 20 |

All of a node's threads but the compilers took 32 and 34% of its core before, and 31 and 35% now, on the three.

**In small cells the median rose,** since a cell of six had a round of only 36 ms, and with two doors a client was hardly rationed. With the present design, six nodes in two cells and clients' clocks spread over 70 ms, it was 330 ms.
A client of 48 nodes now holds events for up to 0.32 s where it was 0.27, and `DispatcherTest` allows it 350 ms where it allowed 300. The leader's wait after that fell from up to 160 ms to usually 40 at most.

## A zone's return

On those 48 servers a zone came back after 35 s. The servers that had stayed were saturated for 40 s, and sent 30 to 48 MB a second where 9 is usual.

The first guesses were that recounting, which has a release's priority, starved the verdicts, or that handshakes did. The threads' times showed neither: counting took 6% of a returning node, and handshakes 3%.
The next plan was to pace all catching up. But the counts of calls showed that every shard had offered one snapshot, that each returning node had fetched 1.7 GB, and that none had installed any.

A member that is silent for 15 s loses its vote, and is added again when it returns. Ratis starts such a newcomer at index 0. That entry was long gone, so the leader offered its snapshot, and only then asked where the member's log ended.
The member caught up from the log, went on copying, and threw the copy away. The leader now asks first. `StateFilesTest` counts the offers.

Three local nodes under 130,000 events a second showed the same after a cut of 35 s, once each: 3 offers and 532 pieces of up to 1 MiB before, and none after. From 5 to 15 s after the return the two that stayed used 34% of a core before and 25% after, compilers aside.
No wait after the return exceeded 0.7 s with either build, since a local network costs little.

## What stands in the way

- **0.1 s is not met.** An event waits half a gap, which is 80 or 160 ms, before any work begins. In cells the door and the leader add up to 90 ms, and the latest of hundreds of paths sets the rest. A shorter gap means as many more requests, entries and syncs.
- **No rate was held with a p99 of 1 s on the 48.** At 58,000 a second, which is 15 million on 258, single saturated machines set it.
- **Catching up still does not yield to verdicts.** In the return of 8.9 s, a server that had stayed, with two leads, sent 24 MB a second, much of it probably rows for the returning counters. Its tunnel had 18% of the core, its host took 24%, and its judges got 5%.
  Threads' priorities do not reach the tunnel, so the bytes would have to be paced. That was not built, since one machine's network costs too little to judge it.

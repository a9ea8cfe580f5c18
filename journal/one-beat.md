# One beat for a shard's entries, and a node's fixed cost

**On three one-core nodes the typical verdict fell from 0.21 to 0.12 s, with no more messages. The aim of 0.1 s is missed, and a node's processor time did not fall measurably.**
**On real machines, whose clocks differ, the leader's rule made verdicts slower, and [was replaced](#on-real-clocks).** The timings here are of the first rule.
This entry follows [transport.md](transport.md), and covers the leader, Raft and a node's timers.

## The problem

On 258 one-core servers a typical verdict took 0.2 to 0.6 s, and a server was 43% busy at 17,000 events a second. The guess was that Raft's heartbeats, syncs and
changes of thread caused both.

## Method

Three nodes had one pinned core each, TLS, real noise and no ahead-of-time cache. 16 Java clients on a fourth core sent the load of `bench/run fleet`, with 30 events a listener.
After about a minute of warming up, each rate ran for 15 s or more. The seconds around a minute's end are left out of the counts, and the compilers are counted apart.
The machine's other cores and its disk were very busy, so one build's processor times differ by up to a fifth. Five leads a node came from a patch to the first plan.

## Where the time goes

Temporary timers in the leader gave these medians, in ms, with a trial client that sent on the beat:

| | 60,000 events a second a node | 116,000 |
|---|---|---|
| Screening and judging | 5 | 11 |
| The round trip to a follower | 8 | 11 |
| Of that, its write and two syncs | 3.5 | 5 |
| Checking the rows and applying | 1.5 | 5 |
| **From cutting the entry to the answer** | **20** | **32** |

So nine tenths of 6.0.0's 210 ms were waiting. A client gathered for 160 ms, and then the leader did, on a beat of its own steady clock. In a cell the door waited too.

One node of 6.0.0, each second. The rows with one lead have three runs, and those with five have one.

| Leads | Events | Processor, ms | Compilers, ms | Times scheduled | Packets, with the clients' |
|---|---|---|---|---|---|
| 1 | None | 46 to 47 | 13 to 19 | 230 | 60 |
| 1 | 17,000 | 139 to 165 | 48 to 76 | 740 | 490 |
| 1 | 60,000 | 219 to 251 | 54 to 77 | 860 | 615 |
| 5 | None | 45 | 41 | 470 | 100 |
| 5 | 17,000 | 168 | 157 | 1,890 | 520 |
| 5 | 60,000 | 287 | 91 | 1,990 | 745 |

At 17,000 a node made 2,100 system calls a second, of which 790 were futexes and 39 syncs. With five leads, on the new build, they were 4,000, 1,890 and 187. A thread is scheduled about nine times for each append, mostly after a wait for the disk.
Busy shards sent next to no heartbeats or commit notices.

On 48 real servers at 17,000 events a second, 42% of a core was busy. The network's tunnel took 9 points, the kernel about 8, the connections' threads 5, and the optimizing compiler 4.
Raft's threads, with the log and its syncs, took 2.8, and the leader's thread, the upkeep and the reports 0.9. **So the guess was wrong:** the fixed cost is mostly packets, and a server sent about 870 of them a second, but only about 30 of Raft's messages.

## What changed

| Change | Gain |
|---|---|
| **Entries leave on a beat of the wall clock** (`Beat`), just before which clients and doors send. An entry goes as soon as its usual number of parts has come, within 25 ms of the beat. | None by itself: with 6.0.0's client the median stayed at 210 to 220 ms. With a client that sends on the beat, see below. |
| A crowd's entry waits for its beat even if the shard has entries saved up, and late senders follow in a second entry. | Not timed. It is for producers that send on every second beat, where a burst's first part would go alone. |
| The batches that join one entry share one look at the node's memory, disk and backlogs (`Admission`). | That look was 2.7 to 3.7% of a node's samples, and 1.9% on the real servers. It was under 0.6% in one later profile, of an overloaded run. |
| An answer wakes the leader's thread only if parts wait. A replica's check of its backlog passes through no virtual thread. | 8 and 8 fewer times scheduled a second |
| The machine's memory is asked once, and the disk's room once for each question. | About 1 ms a second by the profile; too little to show in a run |

All of them, with the new client, in turn with 6.0.0. Latencies are the ranges of the runs' 5 s windows.

| Leads; events a second | 6.0.0: median; p99, ms | New | 6.0.0: processor, ms | New |
|---|---|---|---|---|
| 1; 17,000 | 200 to 227; 316 to 336 | 108 to 138; 190 to 326 | 151, 165, 139 | 152, 161, 159 |
| 1; 60,000 | 191 to 221; 323 to 339 | 117 to 132; 202 to 338 | 219, 251, 225 | 214, 230, 234 |
| 5; 17,000, once | 256 to 259; 340 to 415 | 119 to 124; 204 to 210 | 168 | 193 |
| 5; 60,000, once | 267 to 278; 471 to 482 | 128 to 136; 211 to 280 | 287 | 265 |

One early run took only 17,000 of 150,000 events a second for its first minute, and some batches were told that their node did not lead. The machine's shared disk was stalling then, which is the likely cause. The same build ran normally right after.

Leaving out the wake-up after an answer had a cost that a later reading found: the leader no longer noticed that it was idle between one caller's slow answers, and could have handed a small shard over. `OverloadTest` covers that.

## On real clocks

All processes of one machine share a clock, which hid the design's weakness. On 48 real servers in cells the median rose from 0.44 to 0.75 s at any rate, while the idle share rose from 57 to 67% at 17,000 events a second.
Their clocks differed by up to 66 ms, and a leader waited only 25 ms past its beat. Late senders were meant to use saved-up entries, but they came in every round and used them all. They then waited a whole beat, and a producer waits for the slowest of all shards.
So doors and leaders now gather from the first arrival on, and only clients go by the wall clock. The first rule is in the commits e4327c97 and 45191e89.

## Tried or weighed, and not kept

| Option | Result |
|---|---|
| The log's and the appender's threads at a release's priority | Changed back and forth in one run at 116,000 a second, the way to the answer took 28 to 39 ms with either. |
| The quick compiler after 30 calls in place of 200 | Side by side, once: the interpreter fell from 6 to 2% of the samples, and the other threads' time by a tenth. But the first verdicts came about 5 s later. |
| Looking for code that is compiled again and again | There is none. Of 32 s of optimizing in a node's first 195 s, 25 fell in the first minute. Later the largest method took 0.7 s. |
| Blaming the collector for a zone's slow return | The slowest real server's heap grew, and collecting took 10 to 14% of its core. But that began 5 s after the stall. By then the core was saturated, and the connections, the relay and the reading of old rows for returning counters, which all outrank verdicts, took 17% beside the judge's 4%. Pacing those rows was not built. |
| A beat of 80 ms | Not built. By arithmetic the median would be about 80 ms, for twice the entries, syncs and packets. |
| Appending past Ratis's retry cache and pending requests | Not built. It is 2.5% of the samples at 17,000, and would repeat Ratis's checks of the lead. |
| One sync in place of two, or sending to the second follower only now and then | Not built. The first could not tell a damaged last entry from a torn one, and the second leaves an entry on two disks for longer. |

## What stands in the way

- **0.1 s.** An event waits half a beat on average, which is 80 ms. The client sends about 20 ms early, and the answer takes 20 to 30. Only a shorter beat gains more, and it raises the cost of an event.
- **The fixed cost.** All of Raft and the timers are under 4 of a real server's 42 points, and no part of them has more than 1.
- **The cost of an event,** about 2 µs here and 3.5 on the real servers. Their profile at 58,000 a second is flat. Judging has 13%, checkpoints and runs 12%, applying 12%, TLS 8%, the warm follower 7%, the log 7% and counters 6%.
  The checksum under TLS has 1.2%, and a follower's copy of an entry 0.2%. Nothing here changes the ratio to Flink, which was not measured again, or the bytes of [H94](bugs/H94.md).

# Fault checks of 6.0.0

A model that wrote none of 6.0.0 recorded what clients sent and got back while nodes failed under load, and judged the record with
checkers outside the product. **Six runs with 854 million events showed no loss and no wrong answer.** Each ran once, and none was repeated until it passed.

## The question for many machines

Do the promises hold at full size on separate machines, through real power loss, a cut zone, a pause and a kill, under overload?
One machine cannot take 4.5 million events a second beside its producers, and its nodes share one page cache. The smallest cluster that
answers it has three zones of three 8-core servers, so that a zone is more than a node, and six 4-core producers. It took 34 core-hours.

## The promises

Every run used a test clock and an epsilon at which the noise rounds to zero, so a published count must equal the acknowledged events.

| Promise | Check | Runs |
|---|---|---|
| An acknowledged event counts once, in its own minute or a later one | Published counts against the verdicts, by key and minute. No second `counted`. | All |
| A resend of a counted event is `duplicate`, with the first minute, also after midnight | Resends during the run, and afterwards of a sample and of all that had a `retry` | All |
| A published value never changes | Reads from random nodes during the faults, and again at the end | All |
| Minutes are published in order, whole, and not early | `latest` never goes back. In 1 to 3, also the stream's markers and whole downloads. | All |
| Any event of the open day or the last hour counts, and an older one is refused | Event times up to 28 hours back, and 50 in runs 4 to 6, on both sides of midnight | All |
| No listener passes a cap, across producers and failovers | Every listener in 1 to 3. In 4 to 6, a thousand bots that all producers share. | All |
| Every event gets a verdict once the faults end | A client without a deadline never gives `RETRY` | All |
| Nothing is published while the store is down | `latest` stands still from 4 s into an outage | 1 |
| An upgrade is rolling, can go back, and keeps old clients working | All the checks above, with the client of 5.0.0 | 2 |
| Power loss loses nothing acknowledged, and needs no operator | Unsynced writes are dropped | 4, 6 |

## The runs

Runs 1 to 3 shared one very busy machine, so their waits say little. They used three Java clients and HTTP. Runs 4 to 6 used the nine
servers, TLS, 36 Java clients, 40 million listeners and 15 million tracks in 20 regions. They were offered 0.6 to 9 million events a second,
and 4% more as resends. Their values are 20,000 sampled keys, and a rollup by region that covers every event. Every run crossed a midnight.

| Run | Commit | Faults | Events | Values judged | Longest wait for a verdict |
|---|---|---|---|---|---|
| 1 | 49dfe18c | Four nodes and a store, with twentyfold bursts. 18 faults, two at a time: kills, stops, pauses, a stuttering node, cuts both ways and one way, store outages, a kill of all. | 6,097,920 | 460,671 | 25 s |
| 2 | 5.0.0 and 49dfe18c | Three nodes go up, back and up again, three of the nine restarts by a kill. Then `finalize`, `lateness = "day"`, and on to 01:34. Eight kills, pauses and cuts. | 1,604,000 | 580,065 | 3 s |
| 3 | 5941975f | Five nodes, with the same bursts, until 01:17. Nine faults: a kill, a pause, cuts, lost packets, an emptied disk, crash loops. One node added and one drained. | 4,991,280 | 483,132 | 35 s |
| 4 | 5941975f | Power loss on one node, on a zone, and twice on all, the second time just after the last new events | 200,016,000 | 305,000 | 48 s |
| 5 | 2e366280 | 130 s of overload, with two kills, a pause of 8 s, and a zone cut off for 25 s over midnight | 441,734,000 | 346,600 | 137 s |
| 6 | 2bf76ef2 | A pause, power loss on one node, a zone cut off and then without power, a kill, and power loss on all at midnight | 200,016,000 | 312,380 | 102 s |

**No event was left without a verdict.** For 15 events of run 2 and 224 of run 3, the record cannot tell whether an unanswered try had
counted before they were refused, so their keys were judged within that much. Hourly and daily rollups and the watch list have bounds
too, where the record leaves an event's minute open. In all, 12,809 values of runs 1 to 3 had such slack, and none of runs 4 to 6.
Run 1 had 3,000 points, and refused 2 of 356,145 capped events although they fitted, which is within what short fingerprints allow.

## The waits

These are single runs on virtual machines, whose processors differ and whose traffic goes through tunnels.

- **These servers took only 2 to 3.4 million events a second under overload,** so they did not hold the threefold spike. A cluster on the
  test clock starts with one ledger shard a node, where a real one has two. The rollup and the resends also cost time.
- **A wait is a batch's, from `send` to its last verdict.** It includes the clients' own queues, which are most of it under overload.
  In run 5 the longest waits settled at 75 to 87 s, but some batches waited 106, 118 and 137 s. Why those took longer was not found out.
- **After one node's power loss in run 6, whole batches were done at only 0.8 to 1.0 million events a second for about 15 s,** despite
  a backlog. In run 4 the same fault left 2.5 million, but there no pause came before it. Late in run 6, one 8 GiB disk also had no room for a further copy.
- **Resends still cost several times as much as new events.** At the end of runs 4 and 6, the producers resent an estimated 16 to 19 million
  events at once, mostly of the day before. That took 37 s, or about half a million a second.
- **Releases kept up.** They came at most 4.2 s late in run 5. When all nodes lost power and were started 3 s later, one came up to 19 s late.

## Not covered

- Real noise, the privacy budget, the real clock, wrong clocks, and two ledger shards on each node.
- A whole day at full size, and more than a few minutes of load. Power loss met at most 200 million events, and heavy writing saves some unsynced data early.
- The write-off orders and their fences, rollbacks, restores, and `admin import`. That the store's mark precedes each release was seen only through two outages.
- An upgrade on separate machines, with a store, or to a commit after 49dfe18c.
- Prices, known keys and rising caps, and so the planning that changed between runs 5 and 6.
- Full, slow or damaged disks as deliberate faults, Kafka, PostgreSQL, and the Python client.

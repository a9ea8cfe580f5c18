# Fault checks of 6.0.0

Models that wrote none of 6.0.0 recorded what clients sent and got back while nodes failed under load, and judged the record with
checkers outside the product. **No run showed a changed or wrong count, or a loss beyond what a write-off order says it drops.**
One showed acknowledgements that arrived after their day was abandoned ([L1030](bugs/L1030.md), since mended). No run was repeated until it passed.

## The promises

Most runs used a test clock and an epsilon at which the noise rounds to zero, so a published count must equal the acknowledged events.
Runs 1 to 6 came first, and the lettered runs aim at what they left out.

| Promise | Check | Runs |
|---|---|---|
| An acknowledged event counts once, in its own minute or a later one | Published counts against the verdicts, by key and minute. No second `counted`. | All; within the noise in B, D and I |
| A resend of a counted event is `duplicate`, with the first minute, also after midnight | Resends during the run, and afterwards of a sample and of all that had a `retry`. In B and O, all are resent. | All but I |
| A published value never changes | Reads from random nodes during the faults, and again at the end | All |
| Minutes are published in order, whole, and not early | `latest` never goes back. In 1 to 3, A, C and D, also the stream's markers and whole downloads. In B, every minute is downloaded. | All but I |
| Any event of the open day or the last hour counts, and an older one is refused | Event times up to 28 hours back, and 50 in runs 4 to 6, on both sides of midnight | 1 to 6, A, C, D |
| No listener passes a cap, across producers and failovers | Every listener. In 4 to 6, a thousand bots that all producers share. | All but I and O |
| Every event gets a verdict once the faults end | A client without a deadline never gives `RETRY`, and HTTP's retries end | All but I |
| Power loss, and one old, empty, full or damaged disk, lose nothing acknowledged and need no operator | Unsynced writes are dropped. In A and D each node has an ext4 volume, which is shut down without a flush. | 4, 6, A, D |
| Nothing is published while the store is down | `latest` stands still from 4 s into an outage | 1, B, C |
| An upgrade is rolling, can go back, and keeps old clients working | The checks above, with the client of 5.0.0 | 2, C |
| A refused write-off and `declare-dead` lose nothing. An accepted one loses nothing published, and nothing acknowledged after it. | Each batch has its own key, and every acknowledged event is resent after each order, unless its day was abandoned | O |
| The noise is unbiased, and has its stated size | 1,000 to 1,200 keys a day: the errors' mean, spread and largest, in standard deviations | B, I |
| A day has one plan and spends its budget once | `/v1/privacy` never changes, the budget counts each day once, and other events for an imported day are refused | B, and the budget in I |
| The connector skips no record | Each record is `duplicate` when resent, or its refusal is in the refused topic | B |
| Exports have each row once, and equal the API | Kafka's rows and markers for every minute. PostgreSQL's latest rows with their cursor during the faults, and its hours, day and label at the end. | B |
| An imported day appears whole or not at all | It is read throughout, and at the end with each node paused in turn | B, I |

## The lettered runs

All shared one very busy machine, so their waits say little.

| Run | Cluster and load | Faults |
|---|---|---|
| A | Four nodes that lead two ledger shards each, after four others were drained. Three Java clients and HTTP, with twentyfold bursts. | Two at a time: kills, pauses, cuts, lost packets, a stuttering node, power loss on one, two and all nodes, and old, empty, full, hung and damaged disks |
| D | The same on the real clock, set to just before midnight, where each node begins with two shards. Epsilon is 20, so counts are judged only to within 444, and verdicts exactly. | Much the same |
| O | Five nodes, and two HTTP producers at each | Two nodes of a shard are cut off, paused or killed. `declare-lost`, `abandon-day`, `declare-dead` or `recover` is given, and the fault heals or shifts 1 to 50 s later. |
| B | Three nodes with default settings and SeaweedFS. Two connectors read Kafka, two exporters write to PostgreSQL 15 and one to Kafka, and two days are imported. | Three at a time: nodes, connectors, exporters, broker, store and database are killed, and some are paused. The import is killed. |
| I | Four nodes with real noise and a store import three days | During uploads: the command is killed; it is paused while a second overtakes it; a disk is emptied; everything is killed |
| C | Three nodes with a store go from 5.0.0 up, back and up again, three of the nine restarts by a kill. Then `finalize`, `lateness = "day"`, and on past 01:00. | Two at a time, between the restarts and after them: kills of one and all, pauses, cuts, a stuttering node, store outages |

| Run | Commit | Faults | Events | Values judged | Result |
|---|---|---|---|---|---|
| A | 8f465eeb | 23 | 10,000,000 | 294,695 | Held. It drew no damaged disk, and ended before midnight. |
| D | 8f465eeb | 23 | 12,426,880 | 130,612 | Held |
| O | 8f465eeb | 8 orders, of which 5 were accepted | 606,120 | 47,744 | Held. `declare-lost` dropped 5,675 events, which counted once when resent. |
| O, another seed | 8f465eeb | 9 orders, of which 4 were accepted | 681,060 | 48,416 | **L1030.** Otherwise it held, with 3,107 events dropped and resent. |
| B | 8f465eeb | 55 | 533,000, and 120,000 imported | 4,800 noisy counts, 2,866 rows in PostgreSQL, 851 in Kafka | Held, but for a mistake of the checker's |
| I | 8f465eeb | 4 | 90,000 | 3,000 noisy counts | Held |
| C | 8f465eeb | 47 | 5,911,680 | 635,490 | Held |
| A, on past midnight | 3416896a | 25 | 13,386,560 | 482,432 | Held, but 96,140 refusals looked as if they fitted |
| A, again to examine those | 3416896a | 26 | 14,367,680 | 499,767 | Held, with 87 such refusals |
| B | 3416896a | 56 | 584,000, and 120,000 imported | 4,800 noisy counts, 1,138 rows in PostgreSQL, 780 in Kafka | Held |
| C, with shorter faults | 3416896a | 39 | 4,533,760 | 625,248 | Held, but for a mistake of the checker's |
| A | **18130656** | 28 | 12,163,840 | 434,621 | Held |
| D | **18130656** | 20 | 8,383,040 | 130,406 | Held |
| O, the second seed | **18130656** | 7 orders, of which 3 were accepted | 520,200 | 40,467 | Held, with 3,062 events dropped and resent. L1030 did not show, here or in its own script. |
| B | **18130656** | 52 | 283,000, and 120,000 imported | 4,800 noisy counts, 1,576 rows in PostgreSQL, 459 in Kafka | Held |
| I | **18130656** | 4 | 90,000 | 3,000 noisy counts | Held |
| C, with shorter faults | **18130656** | 31 | 5,124,800 | 600,901 | Held, but for a mistake of the checker's |

18130656 is the round's last change to the product. Its six runs ran side by side, at a load of about 175, and the longest wait for a verdict was 89 s, in D.
C's faults lasted up to 18 s on 8f465eeb, and up to 10 s afterwards, so that it would end in time. The times decide which node a fault hits, so no two runs had quite the same faults.

- **The checkers changed four times after they had flagged something.** B flagged 99 rows whose "at least" has a low end of 0 where the API's is negative. That is how `get` shows them, as the guide promises.
  O flagged every acknowledgement that arrived after `abandon-day` had returned. That was loosened, and put back before the last run, once L1030 was mended.
  C flagged a release during an outage of the store, while the controller's leader ran 5.0.0, which does not promise that. It now checks this only while every node runs 6.0.0.
  The last C flagged releases in the second of two outages that overlapped. The first saw none, and its end had brought the store back. Outages now take turns, and a short run on that commit, with five of them and two kills of all nodes, flagged nothing.
- **The 96,140 refusals are probably one listener's, but their record was not kept.** A has 3,000 points, where short fingerprints may overcharge. A listener who is left a few points short makes
  every later refusal look as if it fitted, and the heaviest has over 100,000 in a day. Without faults, 22 of 40 listeners who spent everything in one minute were left 2 to 8 points short,
  and each had over 5,000 such refusals. The checker now counts them up to the points left, and flags more than 0.1%.
- **A first try of C was stopped unjudged** after three restarts, since its script would not have waited for the rest.
- **Some values have slack,** where the record cannot tell whether or when an unanswered try counted: on 8f465eeb, 1,442 in A, 10,076 in the two runs of O, and 37,749 in C.
- **Connectors and exporters that start during an outage can exit with 1,** so B ran them under a supervisor. One exporter in the first B ended by a SIGHUP as it was resumed after a pause. Its sender was not found. It was started again, and its rows were right.

## Runs 1 to 6

Do the promises hold at full size on separate machines, through real power loss, a cut zone, a pause and a kill, under overload?
One machine cannot take 4.5 million events a second beside its producers, and its nodes share one page cache. The smallest cluster that
answers it has three zones of three 8-core servers, so that a zone is more than a node, and six 4-core producers. It took 34 core-hours.

Runs 1 to 3 shared one very busy machine, and used three Java clients and HTTP. Runs 4 to 6 used the nine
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

Runs 4 to 6 are single runs on virtual machines, whose processors differ and whose traffic goes through tunnels.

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

- Wrong clocks, rollbacks of most disks, restores, `declare-controller-lost` and `declare-moved`.
- A whole day at full size, and more than some minutes of load. Power loss met at most 200 million events, and heavy writing saves some unsynced data early.
- On separate machines: an upgrade, write-offs, disk faults, real noise, and any commit after 2bf76ef2. Cells were in no run.
- An accepted `declare-dead` was seen only once, on 8f465eeb. Write-offs beside a store, through the Java client, or before an upgrade is finalized. A power cut of the store, the broker or the database.
- That the store's mark precedes each release was seen only through outages. The budget was checked as the cluster reports it, and by values that never change.
- Prices and rising caps, since no day had them. B listed only a few keys a minute, and did not try the database's row policies.
- Disks that are slow but do not hang, two bad disks at once, and the Python client.

# Runs on separate machines

## The problem

Three pinned nodes on one machine had taken one server's share of the spike at half a core, with a lag of 0.3 s. The prediction
for 48 real one-core servers was a lag of 0.6 to 1.1 s, with memory as the first limit. Both were wrong. The first real run fell 139
million events behind in five minutes, and memory did not bind at that size.

Machines had one core and 4 GiB unless a row says otherwise. Each row below is one run, so small differences mean nothing: the same
build gave lags from 0.6 to 1.6 s in consecutive minutes. The first day's runs overlapped, with up to 1,000 machines at once, and
may have crowded each other's hosts. The second day's had at most 61 machines, but for the last.

## Where a core goes

A server of 48 at 4.5 million events a second, with 20 producers, in percent of its core:

| Applying, and Raft's threads | Counters | Network threads | The rest of Java | The network's tunnels | Steal | Idle |
|---|---|---|---|---|---|---|
| 17 to 23 | 4 | 4 to 6 | 10 to 16 | 22 to 28 | 1 to 17 | 0 to 41 |

It received 19 MB a second, sent 14 and wrote 28. A node that led nothing and sent almost nothing paid nearly the same for the
tunnels, so the cost is in what arrives. An idle server of 48 was 20% busy with 90 calls a second: on these machines a wake-up
costs as much as hundreds of events. The median server had room, but a producer's batch waits for the slowest of 16 triples.

## Every run of the spike

| Servers, producers | Build | Verdicts, millions a second | Ack p99 | Lag |
|---|---|---|---|---|
| 12, 3 | 8e1b903 | None: the producers started before the servers, and gave up | | |
| 12, 3 | 8e1b903 | 0.75 of 1.125, since one producer crashed on a verdict from before its first minute. The report called the counts wrong, as that producer's events had no verdicts on record. | 0.4 to 1.6 s | 0.4 to 0.7 s |
| 48, 20 | 7695966 | None, for the first reason again | | |
| 48, 20 | 7695966 | 4.3, 4.6, then 3.5 to 4.0 | 5 to 42 s | 1.2 to 1.8 s |
| 48, 20 | d13fb92 | 4.4 to 4.5; stopped early, counts unchecked | 6.5 and 8.9 s | 1.4 s |
| 48, 20 | Verdicts before followers | 4.5 | 1.8 to 4.2 s | 0.9 to 1.8 s |
| 48, 20 | And before the compiler | 4.5 | 1.1 to 4.0 s | 0.6 to 1.6 s |
| 48, 83 | 46055dd, with compiler limits that were then withdrawn | 4.0 to 4.9 | 6.8 to 12 s | 1.9 to 3.9 s |
| 48, 200 | Fewer polls and snapshots | **None** | | Withheld for minutes |
| 48, 200 | And a window in the client | 0.4 to 1.7, by one producer's log; counts unchecked | Up to 204 s | 3.5 to 22 s |
| 48, 200 | And patience (d4194cd) | 4.5 | 2.6 to 7.0 s | 2.0 to 2.8 s |
| 96, 200 | d4dc2b7 | 4.5, after two bad minutes at 1.5 (p99 64 s) while the producers connected | 1.5 and 2.9 s | 1.9 and 2.6 s |
| The second day, with the producers on four-core machines: | | | | |
| 24 of four cores, 200 | fb1e22d | 4.5 | 0.47 s | 0.11 to 0.16 s |
| 48, 200 | fb1e22d | 4.5 | 1.2 to 2.2 s | 0.57 to 0.90 s |
| 48, 200 | 2eb8679, with tracing | 4.5 | 1.5 to 3.4 s | 0.77 to 0.99 s |
| 48, 200 | [A sluggish leader gives way](#slow-machines) | 3.8, 5.1 and 4.5, by one producer's log; stopped early, counts unchecked | 3.5 to 10 s | 1.3 and 1.4 s |
| 33, 200 | fb1e22d | 4.4 to 4.6, then [the nodes died](#out-of-memory) | 1.5 to 22 s | 1.3 to 2.8 s |

Between d4194cd and fb1e22d nothing was tuned, yet the median server of 48 went from 97% busy to 55%, and its steal
to 1%. **So the gain is the machines', not the code's**, or else it comes from 200 producers sharing 11 machines. These two were not
tried apart. The manual gives both days.

## Slow machines

To find what kept the p99 of acknowledgements above 1 s, producers logged each request of over 420 ms, and servers their slow entries,
snapshots and pauses. Six of the 48 servers caused nine tenths of the excess time, and each was in a different triple. Their
entries took 250 to 900 ms for seconds on end, mostly during a snapshot or at a minute's end. Collections were not the cause: the longest
took 255 ms. The [rule for a slow leader](ledger.md#a-slow-leader) did not help, as it waits for 5 s without one prompt verdict.

So [a leader was made to give way](../experiments/sluggish-leader) when its entries averaged over 80 ms and another member's under half that.
The p99 rose to 3.5 to 10 s. After three minutes only three of the 16 triples still shared their shards evenly, and in six one node led everything.
Every node is sluggish now and then, and the one that was left holding everything could not hand back, since the others still remembered
their own bad spell. A limit of three shards for a node would stop that, and was not tried. The other 42 servers' slow spells already
add up to nearly 3% of the time, so even perfect relief would probably miss 1 s.

## Out of memory

The run on 33 servers, and a rising load on 12 beside it, both ended with nodes that froze, some for over a minute, and then vanished, at about 3.7 GiB
of anonymous memory. The kernel's log was not kept, but nothing else fits. Releases stopped, which is safe, but overload must give `retry` and never a crash.

A node refused events when its tables filled two thirds of the machine. The heap may take another quarter, and the JVM and its buffers about 300 MB. On
4 GiB that is everything. It had passed because a node that keeps up stays at its first 512 MiB of heap: such a node stopped at 3.4 GiB, as planned. The
ones that died had lagging followers, whose waiting entries made the heap grow, and whose own tables understated what they had already accepted.

| Option | |
|---|---|
| A smaller share for the tables | About 55% would be safe on 4 GiB, and would take a sixth from every node that keeps up. |
| The machine's available memory | Depends on other programs, and knows nothing of a container's limit. |
| **The process's anonymous memory, plus half the bytes of unapplied entries, against seven eighths of the machine** | Chosen. At the limit it collects first, since the heap keeps garbage until it is at its largest. |

The same rising load on 12 fresh servers (c4296f6) then ended with all 12 up, at 3.2 to 3.4 GiB, refusing events and publishing 0.4 s after the
minute. Its report called the last minute's count too high by 1.2 million. The producers had given up on 5.0 million events, a third of them on the
hot key, and a batch has no verdicts while any of its shards refuses. So that excess is within what may have been counted, but the count is unchecked.

## Verdicts before followers

A saturated node gave its six applying threads equal shares, so the two that producers waited for fell behind with the four that
nobody waited for. Now a leader's applying, the log and the controller outrank a follower's applying and its snapshots
(`Urgency`). That alone turned a growing backlog into a steady one. It is the store-only follower of [hot-path.md](hot-path.md),
but only while a node is short of CPU.

Traces then showed three inversions:

| What waited | Behind | Now |
|---|---|---|
| The release | The compiler, which got new work at each minute's end; the witness's write; a top's scan | All three give way or go first. |
| A leader's applying, for up to 1.1 s | Its own snapshot, which took up to 33 s at low priority and let its undo notes fill | A leader's snapshot is as urgent as its entries. |
| The controller's followers | Bulk work | Entries up to 64 KiB are never put off. |

**The price is failover under saturation.** A follower that takes over must first apply what it put off. That is the likely cause of the
18 s and 7.5 s releases on 48 servers; it was not traced. With half the load on each server they took 6.8 and 4.7 s. A follower that
lags also holds more heap, and collections reached 0.6 s.

## The retry storm

With 200 producers, a cluster that had just started acknowledged nothing for as long as we watched. A few triples had lost their
leaders while the producers connected. Each producer then resent its growing backlog for those shards, up to 3 MiB, five times a
second. One node received 74 MB a second and spent its whole core on it, so no election could finish. No test had more than a
few producers, and one producer cannot do this.

| Try | Result |
|---|---|
| A window: 64 events until a leader answers, a quarter after `busy`, and pauses that grow | The bytes stopped and the storm went on. The same triples now answered "not the leader" 350 to 750 times a second: a slow leader made every producer ask its followers, which made it slower. |
| Also patience: ask only after twice the shard's recent answer time, for all silent shards in one request | The spike held. |
| Asking less often from the start, in large clusters | Dropped. It failed `DispatcherTest`'s limit for a failover, 2.0 s against 1.7. |

The second run also had a handshake livelock that was [mended](scale.md#a-storm-of-connections) before the third, so the credit is shared.
A cold cluster that 200 producers hit at once still takes a minute or two to settle.

A busy producer's round of 48 nodes went from 0.37 to 0.52 s, which saves a third of its requests and raised the median
acknowledgement by as much. `DispatcherTest`'s limit for that wait went from 400 to 550 ms with it.

## Rising loads

*Held* means that the p99 of acknowledgements was at most 1 s. The second day's runs are in [the runs of 1.0.0](runs-of-1.0.0.md#large-clusters).

| Servers, producers | Build | Held, millions a second | The most taken | For each server | Lag |
|---|---|---|---|---|---|
| 12, 4 | d4194cd | 1.2 | 1.81, at a p99 of 3.5 s | 151,000 | 0.8 to 1.0 s |
| 48, 16 | d4194cd | 3.6 | 5.83 | 122,000 | 0.86 s while held, and 1.25 s at 4.75 million |
| 192, 56 | d4194cd | None; 14.2 at a p99 of 2.1 s | 16.9; the observer died, so the counts are unchecked | 88,000 | 1.4 to 2.8 s |
| 192, 60 | e3295a6, while 447 other machines started | None; 9.5 at a p99 of 1.75 s | 16.5 of 16.8, with a large backlog | 86,000 | 2.3 to 3.0 s |

On the second day 12 servers did a quarter to a half better by the p99, and 192 hardly better at all. The 205 machines of that run were
already 6% in steal at their first step, against 1 or 2% for 12 and 48. So a large run may crowd its own hosts, and part of the missed 80% may
be the test's. That was not measured.

## 997 machines

800 servers and 196 producers (e3295a6) were to rise from 5 to 45 million events a second. **The run failed, and measured no rate.**

- The first launch died of a mistake in copying the files. At the second, all 800 servers were up in about a minute, and an idle one was 22% busy.
- One triple never elected a leader. Every other node asked it for rows and every producer for a verdict, about 1,500 packets a second, which took
  all of its cores. Releases were withheld for over two minutes. About 15 machines also lacked links in the test network, which may have been the first cause.
- Cutting that triple off for 25 s let it recover, and one minute was published, with a lag of 13.6 s. The next was withheld for at least 48 s.
- The machine that drove the run then went down, before any producer's record was fetched.

It is the retry storm again, this time from the counters. A pull that is overdue now pauses for a quarter of the time that it has been stuck, up to 10 ms for each node
in the cluster, so 800 nodes end at 100 questions a second. That has a unit test, and has not met 800 nodes: a second run could not be afforded.

## Growth

| Build | Lag as 97 nodes joined | At the splits | Acknowledgements |
|---|---|---|---|
| f4ae4bc, with the first priorities | 15.5 s | 0.3, 0.5, 1.6, 1.8 and 5.3 s | Some requests waited 12 s |
| d4194cd | 0.6 s | 0.3 to 0.6 s | 4.0 s at worst |

The first was [handshakes](scale.md#a-storm-of-connections). For the splits the guess was the controller, which listed each child in a
change of its own and told 100 nodes each time. It now lists them together, after the release, and at most 48 shards split in a minute. These went in
together with slower reports, so the guess is not proved. Pacing the handshakes has a price: joining took 2 minutes and not 1, and one
top waited 39 s for its connections.

## Restarts that never caught up

In the run of 207 faults, three shards had no leader for 100 s after the last one, with all their nodes up. The elected leader was replaying
15,000 tiny entries for each of seven groups, on the tenth of a core that was left by the compiler, clients' retries and the test clock's
200 questions a second. A quiet group had never reached its log's limit. Now it takes a snapshot once a minute while that is cheap, the questions
slow down, and a leader's replay has priority.

## Twelve servers before and after 2.0.0

The aim was 220,000 events a second for each. All six runs had the same twelve servers within an hour, four producers on two four-core machines, 10 million listeners, caps of
192 points and 13 a key, and an hour's lateness. Nothing was refused. The first four began two minutes after the nodes did.

| Build | Offered in each minute, millions a second | Acknowledged | Counted in the releases, millions | Worst lag | Duplicates, millions | Counts |
|---|---|---|---|---|---|---|
| 1.0.0 | 1.2, 2.1, 2.7 | 1.19, 1.67, 1.80 | 287 | 3.1 s | 1.5 | Right |
| 5457d05: the new client, no compiler lists | The same | 1.18, 1.38, 0.92 | 271 | 6.1 s | 6.3 | **Failed** in the last minute |
| 9f66dde: batches sized by answer time. Started a minute too late to warm up. | The same | 1.19, 1.09, 0.84 | 258 | 4.3 s | 0.01 | Right; 2.3 million events got no verdict |
| 9f66dde with the old compiler lists | The same | 1.12, 1.49, 1.12 | 279 | 4.0 s | 0.06 | **Failed** in the last minute |
| 1.0.0 | 0.4, 0.4, 1.5, 2.1 | 0.40, 0.40, 1.49, 1.56 | 239 | 1.7 s | 1.6 | Right |
| 471304f | The same | 0.40, 0.40, 1.46, 1.35 | 258 | 1.8 s | 0 | Right |

- In the two failed checks the producers gave up on 15 and 22 million events, and the largest keys were published 2.0 and 3.2 million above their acknowledgements. A third of
  all events are on one key, so events without a verdict can explain that, but nothing proves it. Those rows' totals leave such events out.
- The first reading, that the new build collapsed to half, was wrong. *Acknowledged* counts whole sends, and the new client no longer holds the fast shards back to the slowest one's
  pace. The totals in the releases compare the servers. Still, a caller waited up to a minute, against half a minute before, and some got `retry`.
- The duplicates of 5457d05 were put down to batches that outlasted the leader's patience. Sizing batches by answer time removed them.
- On one server, the optimizing compiler had used 31 of the node's 130 CPU-seconds without the lists, and 12 of 128 with them. The two runs differ in their warm-up too, so they do not decide the matter.
- Every overloaded run had a median CPU of 98 to 100% from outside, where that was read. Inside, about 46% of a core was in programs, 35% in the kernel and 17% steal, for either build.
  So code that took half the time would gain at most 30% on these machines. Producers used under half a core each.
- With the lists, four nodes reported full memory after about 300 million events. 1.0.0 took 313 million without that.

## Checking 2.0.0's promises

The ledger's tables, the caps, the client and the answer to full memory were all new, so the promises were listed again and checked from outside.
[The fault runs](fault-runs.md#200-before-storing-copies-and-cells) have the figures. There were two runs, at the same time, and neither was repeated.

| Promise | Evidence in the two runs |
|---|---|
| P1: a published value never changes | 87,600 values, read in every format during the faults and again at the end |
| P2: an acknowledged event counts once; a late one is refused by name | Exact counts of 965,000 events, and 499,000 answers of `duplicate`. For 6,206 events a lost answer left doubt. |
| P3: releases are whole, in order and without gaps | 146 minutes, also through the stream and Kafka |
| P4: nobody passes the caps | 177,000 answers of `capped`, across moves and a split |
| P5: no release without its budget | Only that a day's plan stays the same. There was no noise, and no rollback of every disk. |
| Pacing thins only listeners past 40 points and a third of the day's | 11,467 thinned events. How evenly they are thinned is not judged. |
| A rollup's own caps change no verdict | Its counts are exact for light listeners, and bounded for those whom it may cap or thin. |
| With large caps, an id is kept for the lateness, and a resend is then `late` | A lateness of 5 minutes in a run of 71 |
| A filter never lets a listener pass a cap, and refuses at most 1% more | A quarter of the heavy listeners play far more than the 180 events that are kept exactly. No refusal was surely a filter's. |
| A full node stops no majority | Twice a node started with too little memory. It gave away its copies, and ingest went on. They were gone within 35 s, so a copy that only stores was hardly tested. |
| A fault costs only time | Every node came back unasked. Verdict totals shrank four times, each with an emptied disk. |
| Losing one node costs seconds, and `retry` comes within 8 s | **Missed** |

Not checked here: wrong clocks, full or damaged disks, destroyed machines, self-set caps that change at midnight, and filters with spaced repeats.

- The checker was wrong in one respect, found by reading before the runs: it took a thinned event for a refusal without cause.
- A plan of faults drawn at random was stopped after three, since it would have emptied two copies of a shard within 35 s, which is outside the fault
  model. A fixed plan followed. The third of those had emptied the folder of a node that was just starting, and that node refilled it.
- Recovery from power loss on all took 41 to 87 s, against 35 and 40 s before, when the checker sent 500 events a second and not 800. The longest was also when three added nodes first started. A node needed 10 to 13 s
  to listen, and for 20 s more its peers' requests timed out. Cold code under the clients' retries is the guess. The old build was not run beside it.
- The stall of 25 s followed one power loss among three nodes, just after `status` had shown all three as up. It ended when the node was back. The node that had
  restarted 32 s before may still have been behind [its gate](../docs/internals/replication.md#the-restart-gate) for some shards; the logs do not say. **This is open.**

## Checking the new replication and shuffle

Storing copies, votes before loading, shrinking groups, pushed rows and cells were all new, so a model that had written none of them listed the promises again and checked them from
outside. [The results](../journal/earlier-results.md#faults-on-separate-machines) have the figures. The six clusters ran once, side by side, and nothing was repeated.

| Promise | Evidence |
|---|---|
| P1: a published value never changes | 81,000 values of the checker's keys, read during the faults and at the end, and 129,000 of the bulk load's read twice |
| P2: an acknowledged event counts once; a late one is refused by name | 1.25 million events followed one by one, with 416,000 answers of `duplicate`; for 6,694 a lost answer left doubt. Every one of 2.3 billion bulk events got a verdict, and 10,000 sampled keys in each cluster agreed with them, exactly in four. |
| P3: releases are whole, in order and without gaps | 29 minutes in each cluster, also through the stream, with three midnights |
| P4: nobody passes the caps | 128,000 answers of `capped` to the checker's own listeners. The bulk load's are not held against the caps. |
| P5: no release without its budget | Only that a day's plan stays the same, and that the noise has its size. No run rolled back every disk. |
| One old or emptied disk loses nothing, also in a shrunk group | 24 such disks. At six old ones, all 18 groups had left out the dead node, 16 to 18 s after its death. Verdict totals shrank 24 times, once with each. |
| A gone node's copies are rebuilt unasked | In all four clusters, within 130 s. With cells of three, every ledger shard moved to the other cell, and two nodes were left with none. |
| A fault costs only time | Every cluster went on unasked. B and F were still moving shards when the checker ended. |
| Losing one node costs seconds | 74 of the 82 faults that met no backlog cost under 3 s, and the worst 7.3 s. |
| A restart beside a dead node, or a power cut, costs the restart and replay | So it did, but that was 22 to 34 s for a plain restart, and 50 s to five minutes for the rest. |
| `retry` comes within 8 s | **Missed** 75 times |

Not checked here: Kafka, wrong clocks, full or damaged disks, full memory, splits, known and preferred keys, self-set caps across midnight, and the operator's commands. The audience was small, to keep the state
small, so the caps came to refuse most events, and those cost less than counted ones. The four exact clusters' snapshots still reached 200 to 470 MB a shard.

- **A move can keep a group from shrinking.** In B, a node's return after 95 s set off moves. When another died, the leader of a moving shard asked to go from n1, n2 and n3 to n2 and n6, since `VoterRule` leaves the dead
  node out of the move's *target*. The newcomer n6 was still copying the snapshot, so the change never happened. Then n1 lost its disk, and had to wait for n3. The storing copy n2 won the election, but no copy could decide, and the power
  loss on all began the loading again. The shard had no leader for 290 s. Shrinking the present voters first would avoid the wait for n3. **This is open.**
- **A node that hears producers but no peer costs more in cells:** 5.5 to 6.5 s in all three, against 1.3 to 2.2 s without. The guess is that it stays their door. It was not traced.
- **A shrunk group stops until its second voter has been refilled.** With an old disk, B, C and D took events again before the dead node was back, or as it started. The other three did so only later.

### Were the changed tests as strict?

The fault tests that changed with the design were read against their older forms. The simulation caught all 14 planted bugs that are within its reach; the other five were not run.

| Change | Finding |
|---|---|
| `ledger-shard-missing` expects `RECOVERY`, not P2 | Right: the ledgers' sums now withhold that release, and both checkers found no wrong count. The simulation requires the reason. On real processes any stall passes, for `relay-drops-row` too, which is weaker. |
| `RESTART_BESIDE_DEAD` first waits 4 s | The scenario was wrong. Its stuck seed, 78, killed a node 1.6 s after another was killed, which needs the operator. The system's part is that `status` still showed the restarted node as up. |
| A stuck drain of a dead node ends in `declare-dead` | **The system's limit, and a weaker test.** A partition and a death can now stop a group of which two nodes run, which they could not before groups shrank. The scenario does not check that this was the cause, so it would also hide another. None of the 200 seeds took that path, and the stuck seed could not be reproduced. The fallback was then removed, so a seed that meets this limit fails. |
| A node is drained again after a disaster | The scenario was wrong: a rolled-back controller forgets a drain, as the manual says. |
| The rollup's case in `JudgeTest` has a fourth event | The test was wrong, and the judge is unchanged. It now shows an excess of two events where it had tried one. |
| The judge skips the floor on a day with known keys | Needed, but loose: it exempts every key, from 2 standard deviations. No fault test has such a day, and the checker reads that flag only from its first. |
| `PlannerTest` allows a node of 100 half the mean load | **Weaker, because the system is:** cells balance less evenly. The old bound was 1.25 between the most and the least. The busiest node's bound, 1.1 times the mean, is tighter. |
| `MembershipIT` wants over 26 counter copies, not 70 | As strict: there are 48 shards, not 128. It now takes six ledger leaders or more, where it wanted exactly 12. |
| `SoakTest`, `ShuffleTest`, and the checker's faults | No check was dropped. Half the soak's rounds now have a dead member and no move, so a move beside a dead member is not in it. `ShuffleTest` went from a rate of 40 to 2,000 and 10, under the same limits or tighter. |
| Fewer tests in plain `bin/test` | The fault drills moved to `-Dlong`, which CI runs. The relayed seeds went from 12 to 6. |

## Wrong guesses

- That pinned local nodes stand for small machines. They hide the cost of a message, which turned out to be the limit.
- That the tables' share bounded a node's memory.
- That moving the lead off slow machines could only help.
- That more servers would bring the lag down. 96 were no better than 48, since each hears from every producer.
- That back-pressure by `busy` was enough. A refusal that costs the server as much as the work is no back-pressure.

## What is next

Cut the messages, not the microseconds. A producer could send one request to each triple, whose node passes the parts on over its open
links. That would leave a third of the requests for two thirds more ingest bytes. Second, followers should stop taking entries sooner
when they lag, so that a spike slows producers and not a failover. Third, pace snapshots on a node that is short of CPU.

## Forty-eight servers with pushed rows

All runs had the same 48 one-core servers, and 48 producers on six six-core machines. The counts were right in each. [Results](../journal/earlier-results.md#one-core-servers) has the last three.

| Build | Offered in each minute, millions a second | Acknowledged | Ack p99, s | Lag, s | Leads offered |
|---|---|---|---|---|---|
| 06fde91d, direct | 2.4, 2.4, 4.8, 6.0, 7.2, 9.6 | 2.4, 2.4, 4.5, 5.8, 5.3, 6.1 | 2.5, 0.5, 3.2, 7.8, 29, 51 | 0.6 to 2.3 | 187 |
| 6282d45e, cells of 8 | 2.4, 2.4, 4.8, 6.0, 7.2 | 2.4, 2.4, 4.2, 5.5, 4.9 | 7.2, 0.7, 21, 40, 37 | 0.8 to 3.4 | 103 |
| 2e9ddcd1, direct | 1.5, then 4.5 four times | All | 1.1, 1.9, 2.0, 1.2, 1.6 | 0.6 to 0.96 | 7 |
| 1.0.0 | The same | All, with a growing backlog | 1.7, 2.2, 1.8, 4.7, 4.1 | 1.1 to 3.0 | |
| 2e9ddcd1, cells of 8 | The same | All, with a growing backlog | 2.6, 17, 8.9, 3.3, 2.2 | 0.6 to 1.5 | 35 |

From outside, the median CPU of all machines then running was 99 to 100% in the first two runs' last minutes. It was not read in the others.

**The machines differ more than the builds.** Twelve of them were profiled at once at 4.5 million a second, with equal shares: they were 42 to 100% busy, and every thread's share rose alike. The tunnels took
15 to 29% of a core, applying 11 to 25%, and counters 3 to 8%. A lead that moves does not help much, since a follower applies as much. Slots must move by speed, which is not built.

Two hops did not pay at 48 servers and 48 producers. Whether they do at 64, where they begin by default, is unmeasured. The 48 acknowledged at most 128,000 a second each, four fifths of what 12 did.

## 258 and 798 servers

**The questions, written before the runs.** From 256 nodes on the default is cells with two hops, which had only been simulated; one 32-core machine holds about 100 node processes.
Does the smallest such cluster start, and hold the peak and the spike from 200 producers? And does a fleet of 1,000 machines work now, where the only earlier run of that size, before cells, had failed?
The answers decide whether scale needs tuning or a new design. [Results](results-of-4.0.0.md#large-clusters) has the figures, for 3.0.0.

- **Cells work,** so the fan-out needs no new design. Each cluster was whole within 35 s of its last node's start.
- **Fixed costs dominate.** Between 18,000 and 47,000 events a second for each server, the median machine went only from 46% to 55% busy. About 40% of a core, with the tunnels and the host's share, does not depend on the events.
- **The slowest machine sets the tail.** At 12 million a second the median was 55% busy and the busiest 90%. At 20 million that one had 2% idle and 17% stolen. After the loss of 1%, 15 nodes led two shards and 12 led none.
- **A release's first chart costs up to 1.1 s** at 798 servers, since it asks every shard.

## 258 servers on the ledger that judges once

**The questions, written before the run.** Under the same load as above, what rate does the new ledger hold within 1 s, and how soon is a chart served? What does the loss of a whole zone for five minutes cost at 4.5 million a second,
and is anything rebuilt? Can all nodes be upgraded, zone by zone, in ten minutes with no wait over 2 s? Cells begin at 256 nodes, so no smaller cluster answers these.

**The rising load failed at 20 million a second** (a50c28e7); [Results](results-of-4.0.0.md#large-clusters) has the figures. Three things came together, and were not measured apart:

- In the first half minute at that rate the median server was 39% idle, but four had 2% or less.
- Then the shards began to split for their size, 48 at each minute's end, and went on doing so to the last.
- On one saturated node, a third of the JVM's time went to looking ids up in its runs, which read up to 200 MB a second. The load has no duplicates of its own, so these were probably the producers' resends.

**The zone's loss cost less than its return or an upgrade.** Nearly all waits of over 10 s were on single shards whose nodes answered that they did not lead, just after a zone had come back or a split. The cause was not traced.

# 7.0.0 at scale

Servers are virtual machines of one core and 4 GiB in three zones, with TLS and real noise, after `train`. Their network runs through tunnels on their own core, and their hosts take a share.
The load is `bench/run fleet`, with about 45 to 66 events a listener, a third of the events on one key, and caps of 672 points and 25 a key. The *probe* is `bench/run fleet probe`. **Every run was made once.**

## Where 6.0.0's time went

A study of 6.0.0 on 258 servers read `/proc/stat` on each, every 15 s. Its load was its own, and harder than `fleet`'s. Sending is most of the system's time, and was not measured apart from it.

| | Overload, 10.6 million a second | After a kill of all; the shares are of seconds 13 to 78 |
|---|---|---|
| The limit | About 20 million at those costs, if all servers were equally full. About 190 million at the estimated 1.3 µs an event. | About 10 s, by estimate: a JVM's start, two elections, and reading 0.44 GB |
| Half of the servers; 90%; the last | Idle: 47%; 29%; none | Running after 7; 9; 11 s. The controller led after 16 s. `up` after about 95; 140; over 180 s. |
| Computing; in the system; on disk; taken by the host; idle | 28; 22; 1; 4; **45%** | **60; 26;** 0; 12; 2% |
| Why the last were last | Seven had under 10% idle. Two had just restarted, one led two shards, and two lost 30% to their hosts. Two lost 15%, and probably had slower processors. | Not traced. Leads had gathered, up to 3.5 on a node where 1.4 is usual, and copies were catching up. |

So under overload a few servers set the rate, and after a restart all were busy with work that nobody had profiled.

## The first profiles

**The questions, written before the runs.**

1. Nine one-core servers that lead 1.5 GB each took 130 s to come back from a kill of all. Where do those seconds go, thread by thread, and what are 6.0.0's waits at a restart and at splits under the project's own load?
   Each needs a page cache of its own, and their files need about 100 GB, which the one machine lacks.
2. What makes a server 43% busy at a low rate, and what makes the slowest servers slow? That needs uneven machines whose network uses their own core.
   Forty-eight servers in four cells, with 96 producers, are about the fewest that give a node the messages that it has among 258.

Counts were right in all of these runs, and every event got a verdict.

### Nine servers on 6.0.0

The first try could not reach 1.5 GB: with the whole catalogue, counters took 0.85 GB when listeners had 1.2, and memory was full. It served for the profiles, and its probe waited 126 s.
The second had `--tracks 1M`, which leaves the keys 0.3 GB. Six producers sent 700,000 events a second for 14 minutes, and then 200,000. Their client was that of a6baff4c.

**Splits cost the probe 17 to 19 s, and a kill of all at 1.6 GB cost it 181 s.** Page caches were emptied.

| Seconds after the kill | What the cluster waited for | The largest shares of a core, in percent |
|---|---|---|
| 0 to 13 | The JVM and the controller. From 5 to 10 s the servers were 37% idle. | Compilers 21 to 30, the main thread 26 at first |
| 13 to 46 | The ledgers' leaders: the first at 22 s, and 90% at 36 s | Opening slots up to 28, loading copies up to 17, compilers 11, counters' recovery 7 |
| To about 50 | The last slots | Opening slots 23, loading copies 11 |
| 50 to 125 | **Leaders answered `busy`, even to the probe's few events,** while producers brought their backlog | Opening slots 7 to 18, compilers 7 to 12, the network 6, **judging 6** |
| 125 to 181 | One node, which led six shards and had passed its memory | |

We had expected opening the slots to be most of it. In the profiled run that took about 12 processor-seconds a gigabyte, but got only a quarter of the core. The disk was never waited for.

### Forty-eight servers in cells

This was a6baff4c, before any of the speed work. Shares are the median server's, in percent of its core.

| Events a second for each server | 17,000 | 58,000 | 117,000 offered |
|---|---|---|---|
| Acknowledged | All | All | 87,000, then 58,000 with splits |
| Ack p50; p99, s | 0.44; 1.0 | 0.56; 3.6 | 8 to 42; 26 to 68 |
| Idle: the median server; the least | 57; 15 | 34; 12 | 16; 0 |
| The JVM; the tunnels; taken by the host | 24; 9; 1 | 39; 12; 3 | 52; 11; 10 |
| Of the JVM's: network threads; the optimizing compiler; judging | 4.9; 4.1; 2.9 | 6.1; 5.2; 6.7 | 5.7; 5.2; 8.6 |
| Packets; disk flushes; MB written, a second | 1,600; 41; 9 | 2,000; 46; 25 | 1,900; 81; 34 |

- **The fixed cost has no single cause.** Packets and flushes hardly depend on the rate, and the compiler was still at work after eight minutes. About 6% of each core goes to the virtual machine's own agent.
- **The host's share follows a server's own use:** 1% at two fifths busy, and 16 to 22% when saturated. So a saturated server has about five sixths of a core.
- The p99 at 58,000 came from one server, which was saturated for 25 s while the median was 35% idle. Its threads all ran slower alike. The minute's end was not the cause.
- When 46 shards split at once under overload, the probe waited 27 s.
- A zone's return after 35 s, at 31,000, cost the probe 4.2 s and the load a p99 of 9.1 s. Returning copies fetched snapshots that they did not need.

## Halfway

**The question, written before the run.** With the first changes in, what stands in the way on the same two clusters, and what does a kill of all wait for in cells?
One machine shows neither the tunnels' cost nor a restart with so much state, and the answer decides the last changes.

The build was 9d0b28b7, on other machines than before. Counts were right and every event got a verdict, but the kill in cells was not checked: its producers' files were not fetched.

| | Before | Halfway |
|---|---|---|
| Nine: a probe's wait at splits | 17 to 19 s | 0.4 and 1.0 s, and 2.3 s with memory full |
| Nine: a kill of all | 181 s at 1.6 GB | 51 s at 1.4 GB |
| Forty-eight: a kill of all at 0.7 GB | | 35 s |
| The median server's idle time at 17,000; at 58,000 | 57; 34% | 67; 45% |
| Packets a second at 17,000 | 1,600 | 1,030 |
| Ack p50; p99 at 17,000 | 0.44; 1.0 s | **0.76;** 1.0 s |
| The same at 58,000 | 0.56; 3.6 s | **0.77;** 1.2 s |
| A zone's return: the probe; the load's p99 | 4.2; 9.1 s | **8.9; 15 s** |
| Goodput for each server at 117,000; the median's idle time | 87,000, then 58,000; 16% | 81,000, then 91,000; 34% |

The run found three faults in the new work:

- **Shifts of work began in the cold first minute, on nodes that were half idle.** Sixty-two of them left nodes with 0 to 3 leads and 1 to 5 copies. One that had been given a fourth copy set the rate for the whole overload.
  Among the nine, a node led from 0.7 to 2.1 GB at the kill. When one disk stalled for 10 s, its leads went to nodes without memory for them, and the probe waited 22 s.
- **The common beat of clients and doors raised the typical wait to 0.76 s at any rate.** The machines' clocks were up to 84 ms apart.
- **A split that was ordered before the kill ran during the start.** Its child had no leader for 23 s, and was the last 20 s of the nine's wait.

One machine had hidden the first two, so their mends were tried on the forty-eight (a8fe36fd, without `train`). Counts were right. These machines were less even, and some hosts took 30 to 40%.

- The p50 at 17,000 was 0.43 s again. Flushes rose from 42 to 70 a second.
- There were 21 shifts. At 58,000 one slow server was saturated for two minutes before its lead moved, and the p99 was 6 to 20 s.
- The zone's return cost the probe 4.2 s, and the load a p99 of 5.2 s.
- Offered 117,000, a server took 80,000 and then 93,000, with the median 22 to 26% idle. Of the two that set the rate, one lost 30% to its host. The other had looked idle after it shed a copy, and was given a second lead.

## 258 servers

**The question, written before the run.** What are all seven figures of the last build, at the size for which they were set, and what stands in the way of those that it misses?
Cells begin at 256 nodes, and the tail grows with the number of uneven machines, so no smaller cluster can say. The nine run beside them.

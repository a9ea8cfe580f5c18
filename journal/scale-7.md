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

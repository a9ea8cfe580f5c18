# Tuning the hot path

Two aims: hold 1.5 million events a second on one 32-core machine, and reach 400,000 events per CPU-second. The first held
in the one default run, but not in most shorter ones. **The second is missed by half.** Current figures are in [the manual](../docs/performance.md).

Profiles came from a machine that other work kept at a load of 50 to 200, so shares mean more than times. "Quiet" runs
had a virtual machine to themselves, on a host with other tenants. They are single runs of `bench/run main`.

| Commit | Change | Minutes | Acknowledged of 1.5M/s | Events per CPU-second | Ack p99 |
|---|---|---|---|---|---|
| 680604e | Baseline | 1 | 1,292,000 | 113,900 | 10.6 s |
| 013f6fd | Serial collector and huge pages for the heap; also the other modules' last tuning | 1 | 1,387,000 | 173,700 | 5.2 s |
| 1db73ee | Larger batches, huge pages for tables, a second hash for keys, later compiling | 2 | 1,471,000 | 160,500 | 4.4 s |
| 4ffada2 | No double faults, smoother snapshots; with look-ups running | 2 | 1,462,000 | 168,500 | 3.4 s |
| 83fef39 | Purges and the outbox's writes spread out | 3 | 1,500,000 | 174,100 | 3.0 s |

Most of the gain in efficiency is in the second row. Longer runs have larger tables and cost more, so compare only equal
lengths: the final commit gives 195,000 to 202,000 over one minute. Two of its three runs fell behind although their
median acknowledgement was under 200 ms, so the stalls described below are not cured. Only the runs' totals were kept.

## Why the baseline fell behind with cores to spare

A producer keeps one batch in flight for each shard, to keep a listener's events in order. With six shards and 512 KiB a
batch, the round trip had to stay under 35 ms, a sync and applying included. Batches are now 1.5 MiB, and a shard with a
backlog does not share a request. One producer then catches up at 1.7 to 2.0 million a second. Two batches in one request
would overlap replicating with applying, but on paper gain only a quarter, so that was not built.

The opposite fault showed at low rates: a lone producer sent a small batch as soon as the last was answered, and the
leader's pacing took it for a caller who waits. A lane that has more waiting now rests for one more round trip, up to
125 ms in all. At 500,000 to 600,000 a second the median acknowledgement went from 107 to 168 ms.

What then stopped the rate for seconds was the disk, which three nodes share. They write 300 bytes for each event, 430 MB
a second, and much came in bursts: a snapshot, then its sync of the outbox, then the deletion of hundreds of log files on
the thread that writes the log. All three are now spread out. Stalls of 1 to 3 s remain, and the three changes were not
measured apart.

## The JVM

| Tried | Result |
|---|---|
| Java threads at nice 8 | Cured a one-core node whose compiler was starved (ack p50 from 25 s to under 1 s), but lets every other program outrank the node. |
| **The compiler at nice -8** | The same order within the node. It needs root or `CAP_SYS_NICE`; without them a saturated core still warms up slowly. |
| Serial collector, sized by `MinHeapFreeRatio` | A wrong guess. In Java 25 it resizes only after a full collection, which comes only when the heap is at its limit. The young generation stayed at 43 MB, and 2.7 GB of garbage was promoted. |
| **Serial collector, 384 MB young** | Collecting is under 2% of a node. Pauses are about 10 ms, but 100 to 250 ms when the old generation takes fresh pages. |
| Thresholds for the optimizing compiler 5 to 20 times as high | Two thirds of its time went to code that runs once a message. Its share fell from 12-17% to 3%. But the code ran unoptimized for longer: side by side at 700,000 a second, 102,000 events per CPU-second against 99,500, and 9.5 cores against 7.7 while warming up. Taken out again after 83fef39. |
| Scaling our own classes back to the usual thresholds | The ledger took 909 ns an event against 709 and 730, in one run. |
| More inlining, no unrolling, no range-check elimination, AVX2 only | 640 to 800 ns against 710 to 780: noise. |

## Counters

A row cost three cache misses: the slot, the entry, and the key's bytes in the mapped log. The last also meant a disk read
for each row once memory ran short. An entry now holds a second 64-bit hash instead. Comparing only one 64-bit hash would
confuse two of 300 million keys on one day in 400; with 103 bits it is one day in 10¹⁴.

`bench/run counter` gave 289 ns a row, against 320 to 540 before, under different loads. The price is memory: its figure
went from 47 to 64 bytes a key, of which 28 are the mapped keys. Tables also grow by a half now and not a quarter, and the
figure counts room for new keys that is reserved but untouched.

Closing a shared arena stops every thread, and the counters closed one whenever a table grew: 2.8% of a node. They now map
and unmap memory themselves. That at first cost more than it saved (4.5%): a fresh page that is read before it is written
faults twice, and the second fault interrupts every core. Tables are now zeroed first.

Huge pages for the tables gave no gain that stood out from the noise. The host may back them with small pages.

## Where the time is now

An event costs 1.5 to 1.8 µs on each of three nodes and 0.35 µs in the client; the aim allows 0.7 on a node.

| Part of a node | Share |
|---|---|
| Applying: a third is waiting for the listener's five or six cache lines, and the rest is flat | 37% |
| Counters | about 20% |
| TLS and sockets | 10% |
| Writing the log, a quarter of it Ratis's checksum in plain Java | 7% |
| Snapshots, compiler, collector | 3%, 3%, 2%. This profile had the higher thresholds; with the usual ones the compiler takes 12% or more at first. |

On the quiet machine a quarter to a third of all that was in the kernel, where the profile shows mostly fresh pages.
Dropping log files from the page cache as soon as they are synced changed nothing in a small trial (0.79 and 0.83 ms a
megabyte either way), and was left out.

## Not built: followers that do less

Flink does this work once and we do it three times, so only this can close the gap. These were weighed on paper.

| Design | Saves | Why not |
|---|---|---|
| Followers store, and rebuild on failover | About a quarter of all CPU | Loading takes 110 to 150 ns an event and replaying 700. A shard of 20 million events needs over 3 s for its snapshot alone, and up to 10 s more for its log. Followers would have no outbox either, so the release would wait too. |
| Followers apply the leader's verdicts | A few percent | They must still insert, and finding the listener is the cost. |
| Followers apply in large sorted batches | Little | A listener's events are minutes apart, so a batch holds one of them. |
| **One of three copies only stores** | An eighth of the CPU and a third of the ledgers' memory | The best next step. It needs that copy to hand over at once if it is elected, and to fetch snapshots instead of writing them. |

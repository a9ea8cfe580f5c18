# Tuning the hot path

Two aims: hold 1.5 million events a second on one 32-core machine, and reach twice Flink's events per CPU-second, which
was thought to mean 400,000. The first holds in most runs, though often with an ack p99 over 0.5 s. **The second is missed:** 2.0.0 makes
some 460,000, which is 1.4 times Flink, and with heavy listeners it is behind Flink. Current figures are in [the results](../docs/results.md#beside-flink).
[The latest profile here](#the-last-profile) predates [storing copies](storing-copies.md). [What to do next](#what-to-do-next) follows it.

Profiles came from a machine that other work kept at a load of 50 to 200, so shares mean more than times. "Quiet" runs
had a virtual machine to themselves, on a host with other tenants. They are single runs of `bench/run main`.

| Commit | Change | Minutes | Acknowledged of 1.5M/s | Events per CPU-second | Ack p99 |
|---|---|---|---|---|---|
| 680604e | Baseline | 1 | 1,292,000 | 113,900 | 10.6 s |
| 013f6fd | Serial collector and huge pages for the heap; also the other modules' last tuning | 1 | 1,387,000 | 173,700 | 5.2 s |
| 1db73ee | Larger batches, huge pages for tables, a second hash for keys, later compiling | 2 | 1,471,000 | 160,500 | 4.4 s |
| 4ffada2 | No double faults, smoother snapshots; with look-ups running | 2 | 1,462,000 | 168,500 | 3.4 s |
| 83fef39 | Purges and the outbox's writes spread out | 3 | 1,500,000 | 174,100 | 3.0 s |
| f6f6ea7 | The same, three runs | 1 | 1,280,000 to 1,490,000 | 195,400 to 201,800 | 1.0 to 9.7 s |
| 67e0e3e | Our own log, direct I/O, the counters' new tables; profiled, first run | 1 | 1,506,000 | 196,400 | 0.5 s |
| 67e0e3e | With the limits on compiling; profiled, second run | 1 | 1,380,000 | 234,100 | 5.1 s |
| a7911d9 | Outbox in memory, local pulls, the new listener table; profiled, first run | 1 | 1,456,000 | 247,900 | 1.7 s |
| a7911d9 | Second run; Flink then made 289,700 | 1 | 1,501,000 | 284,400 | 0.4 s |
| ccb8b32 | With waits recorded, first run | 2 | 1,500,000 | 273,800 | 0.8 s |
| bf2fd6b | Batches of 3 MiB, more limits on compiling; second run | 1 | 1,495,000 | 312,800 | 0.2 s |
| 90f9f06 | Runs off the heap, fenced tries; after Flink's 282,600. Memory rose from 13.8 to 22.8 GB, probably from [a young generation of 63 MiB](one-core-nodes.md#three-pinned-nodes), since restored. | 1 | 1,500,000 | 281,000 | 0.3 s |

Longer runs have larger tables and cost more, so compare only equal lengths. Hosts differ too: Flink's unchanged job made
208,600 on one and 279,000 and 289,700 on others. And a machine's first run is slower than its second, since the host
supplies each page at its first use.

## Why the baseline fell behind with cores to spare

A producer keeps one batch in flight for each shard, to keep a listener's events in order. With six shards and 512 KiB a
batch, the round trip had to stay under 35 ms, a sync and applying included. Batches grew to 1.5 MiB, and a shard with a
backlog does not share a request. One producer then catches up at 1.7 to 2.0 million a second. Two batches in one request
would overlap replicating with applying, but on paper gain only a quarter, so that was not built.

The opposite fault showed at low rates: a lone producer sent a small batch as soon as the last was answered, and the
leader's pacing took it for a caller who waits. A lane that has more waiting was made to rest for one more round trip, up to
125 ms in all ([now longer](#a-third-round)). At 500,000 to 600,000 a second the median acknowledgement went from 107 to 168 ms.

What then stopped the rate for seconds was the disk, which three nodes share. They write 300 bytes for each event, 430 MB
a second, and much came in bursts: a snapshot, then its sync of the outbox, then the deletion of hundreds of log files on
the thread that writes the log. All three are now spread out. Stalls of 1 to 3 s remained, and the three changes were not
measured apart.

The next guess was that applying waited for snapshots. A recording of every wait over 15 ms showed otherwise: appliers
waited 0.2 s in two minutes, but from the 50th to the 80th second the six logs of each node spent 15 to 28 s of every 10 s
in writes and syncs, and almost none outside that spell. A bare test on another machine held 514 MB a second for 90 s with
a median of 1 ms and a worst of 106 ms, so the spells are not simply our rate; their cause in the host is unknown. A round
trip of 120 ms is just what six batches of 1.5 MiB allow, so batches may now be 3 MiB. That did not end the trouble: the
final runs still had one bad minute. The client's 64 MiB of memory is the next limit on what can be in flight.

The same recording showed young pauses of 0.3 to 0.4 s at each minute's end, when the counters' runs were on the heap.

## Bytes

| CPU for a write and its sync, in µs | 1 MiB | 128 KiB |
|---|---|---|
| Through the page cache, with its later freeing | 557 | 170 |
| **Direct, appending** | 118 | 103 |
| Direct, into allocated space | 125 | 94 |
| Direct, over a reused file | 76 | 60 |

Reusing files would save 2 ns an event, and would keep listeners' old events on the disk, so it was not built.

Ratis opens its log's files itself, so direct I/O meant a log of our own behind its interface, put in by reflection. That
also brought the hardware checksum, and removed a deadlock's workaround, the padding entries and the purges on the writing
thread. Writing the log fell from 111 ns an event at 600,000 a second to under 47 at a million, on shared cores.

| Other change | Result, in ns for each event on a node |
|---|---|
| The outbox's latest two segments stay off-heap, and are written directly | Its writes took 84 on a machine's first run and 13 on its second. Its saver now takes 8. It must still reach the disk, since snapshots replace the log that could remake it. |
| Counters pull from the node's own copy until 5 s before the seal | Two thirds of the rows had crossed the network. TLS and sockets fell from 105-116 to 85, on different machines. At first it did nothing: a full answer looked like a lagging copy. |
| Snapshots are written directly, and their checksums are not read back; the least log is up to 256 MiB | Not measured apart |
| A dictionary of values in each batch | Not built. A logged byte costs about 10 ns over the cluster, and few keys repeat within a batch, so the client's hashing would eat the gain. Events stay at 47 bytes. |
| The client tracks events by runs, and copies each in one step | Its dispatcher went from 148 to 132, which may be noise. |
| Another cipher | Not tried. The JDK decrypts in two passes, which is half of TLS's cost. |
| Loading a slice ahead of its rows | No gain. The profile had blamed the wrong method: without `-XX:+DebugNonSafepoints` at start, inlined code is charged to a neighbour. |

## The JVM

| Tried | Result |
|---|---|
| Java threads at nice 8 | Cured a one-core node whose compiler was starved (ack p50 from 25 s to under 1 s), but lets every other program outrank the node. |
| **The compiler at nice -8** | The same order within the node. It needs root or `CAP_SYS_NICE`; without them a saturated core still warms up slowly. |
| Serial collector, sized by `MinHeapFreeRatio` | A wrong guess. In Java 25 it resizes only after a full collection, which comes only when the heap is at its limit. The young generation stayed at 43 MB, and 2.7 GB of garbage was promoted. |
| **Serial collector, 384 MB young** | Collecting is under 2% of a node. Pauses are about 10 ms, but 100 to 250 ms when the old generation takes fresh pages. |
| Thresholds for the optimizing compiler 5 to 20 times as high | Two thirds of its time went to code that runs once a message. Its share fell from 12-17% to 3%. But the code ran unoptimized for longer: side by side at 700,000 a second, 102,000 events per CPU-second against 99,500, and 9.5 cores against 7.7 while warming up. Taken out again after 83fef39. |
| Scaling our own classes back to the usual thresholds | The ledger took 909 ns an event against 709 and 730, in one run. |
| **A limit of 3,000 nodes for the optimizing compiler, in code that runs once a message** | Such code falls back to the quick compiler's version without profiling, which the higher thresholds never reached. Compiling fell from 96 to 54 ns an event, and no other thread's share rose much. A later first run showed 71. |
| An AOT cache with method profiles | It saves about a second of a start, and was not adopted: see [starting cold](cold-start.md), which also turns the limit above into a list of what is exempt. |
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

## A third round

Three runs each of `bench/run main --minutes 1 --quick`, in turn on one quiet machine:

| | Before (9dd6994) | After (e1a2708) |
|---|---|---|
| Events per CPU-second | 297,300, 289,800, 279,900 | 324,100, 346,700, 315,400 |
| Verdicts, millions a second | 1.50, 1.50, 1.50 | **1.48**, **1.47**, 1.50 |
| Ack p50 | 136, 139, 142 ms | 176, 159, 171 ms |
| Ack p99 | 0.29, 0.81, 0.27 s | 0.74, **1.2**, 0.35 s |
| The nodes' memory | 13.7, 13.7, 13.3 GB | 13.3, 13.6, 13.5 GB |

That is 12% at the median, for all the changes together. In the fault checker, acknowledgements waited 1.6 s for a killed node.

Five of the six runs fell behind in their last 20 s, and the new code by more. On a shared machine, a run's third round of
snapshots came with writes of 1 GB a second, against the usual 0.35. Snapshots that take less CPU are written faster, which may
have made that worse. This is not proven, and pacing them was not tried. A client whose memory is full no longer rests (439feb8).

Two methods found what the flat profile hid. Variants were loaded into one JVM and given each entry in turn, which shows a
difference of 2% while the machine's speed swings by 40%. And `perf` samples were laid over the disassembled code, since a Java
profile charges a stall to whatever comes next. The parts were measured so, mostly in single runs on the shared machine.

| Change to applying | Time an event |
|---|---|
| **A short loop for each step, rows added after their block, and the main key not copied** | -7% |
| **The sums' test for a hit, which branched on a random sign; [hashing in vector lanes](../client/src/main/java/hushcount/wire/SipLanes.java)** | -5% |
| **A growing sheet's new place is only written, never read** | -4% |
| **Blocks of 128 events**; of 256 or 512 | -2%; no more |
| **A sheet's further lines are listed, and then loaded in a loop of their own** | -1 to -3% |
| **4,096 slots for sums, not 32,768** | About -1%, for 2% more rows of this workload |
| Rows written straight to their 128 slices, to save a copy | +1 to +6%: the scattered stores wait for memory |
| Growing full sheets in a pass before the verdicts | +3% |
| One fused path for the common event | About -3%, but it repeats the cap rule |
| The index's second line fetched without a branch; `Unsafe`; bare `VarHandle`s | Under 2% |

| Other change | Result |
|---|---|
| **Snapshots copy by words, and list and fetch sheets without branches** | 33 to 20 ns an event at 8 events a listener; nothing for longer sheets. The JDK's short copy is a masked load, which waits for the line after the last byte. |
| **An entry every 160 ms, not 125** | Not measured apart. At 200 ms the work done for each message fell by about 4% of the servers' time, but the median acknowledgement doubled, and heartbeats came between entries. |
| **Code that runs once a message leaves its profiling form five times sooner** | At ten times, and in more packages, that code took a fifth less, but the first 20 s took a tenth more CPU. It makes no difference to a node that has run for long. |
| **Time-outs that wake no thread; verdicts copied in runs** | Each was under 1% of the profile. |
| Counters: vector hashing, a search without branches, loading slices or second lines ahead | Within 3% either way. They wait for memory and fresh pages. |
| The client | Left alone. No instruction stood out but stores to fresh memory. |

The wrong guess was that an entry costs 2.3 ms. At 500,000 events a second on the shared machine, three nodes spent 0.7 cores on
some 48 entries a second and their timers, in cold code and thread switches.

| Less memory, weighed on paper | Why not |
|---|---|
| 12 bytes an event, with a 56-bit id | A false duplicate once in decades weakens P2. |
| 13 bytes, with a 29-bit key | 3% of a node's memory, for eight times as many caps that are too tight. |

## Where the time was after that round

From a profile of e1a2708 on the shared machine at 750,000 events a second, where messages weigh twice as much as at the full rate:

| Part | Share |
|---|---|
| Applying, with the outbox's rows | 29% |
| Raft, thread switches and other work for each message | 19% |
| Counters, with minutes' ends and saving | 17% |
| TLS, sockets, copies, checks and the disk | 14% |
| The client | 11% |
| Compiling and collecting on the nodes, in the first 80 s | 6% |
| Snapshots | 3% |

**The next bottleneck is still applying**, which three nodes repeat. About a quarter of it waits for memory, and an eighth is
the kernel clearing fresh pages. Only a prefetch instruction could hide the wait, and Java has none. Twice Flink would be 1.6 µs
in all, and applying and counting alone take about 1.4. No tuning of the rest can close that gap.

## A copy that only stores

In [the prototype](../experiments/store-only-copy), one copy of three syncs its log and applies nothing. One run of each,
on one quiet machine whose host was busy:

| | Every copy applies | One only stores |
|---|---|---|
| Events per CPU-second | 312,800 | 313,400 |
| Servers' cores away from a minute's end | 3.8 to 4.1 | 3.7 to 3.9 |
| The nodes' memory | 13.8 GB | 11.1 GB |
| To take over, after 80 s of load | An election | 9.7 to 10.5 s more, to replay 830 MiB |

The guess was an eighth of the CPU. A later run showed a flaw in the prototype: a third copy that happened to lead when the
load began applied for good, and three of the six did. With that mended, five stored. Side by side at 750,000 events a second on
the shared machine:

| Shards with a storing copy | Time spent applying | Events per CPU-second | The nodes' memory |
|---|---|---|---|
| 3 of 6 | -18% | 305,000 to 322,000 | 8.1 to 7.4 GB |
| 5 of 6 | -28% | 214,900 to 233,300, under heavier load | 8.1 to 7.0 GB |

So applying falls just as on paper, and all six would gain about a tenth. Sending rows to the node that no longer makes them took
back a tenth of the saving. Whether the first run had the same flaw is unknown, but a tenth is also less than a machine's first
and second runs differ by. A real version would have to fetch snapshots too. It would not reach the aim, and a takeover would
break the 5 s allowed after a failure, so 1.0.0 did not ship it. [2.0.0 does](storing-copies.md).

| Weighed on paper | Why not |
|---|---|
| Both followers only store | Every failover would pay that replay, and the release would wait too. |
| Followers apply the leader's verdicts | They must still insert, and finding the listener is the cost. |
| Followers apply in large sorted batches | A listener's events are minutes apart, so a batch holds one of them. |

## The last profile

One run of `bench/run peer --cases HUSHCOUNT --rate 550k` at fe61835, with the new listener tables, counters and client, and without
the compiler's lists. `perf record -e cpu-clock -F 399 -g` followed all four processes, which ran with `-XX:+PreserveFramePointer`,
and `jcmd PID Compiler.perfmap` named the frames. The table holds the measured minute's 76,000 samples, less the generator's, sorted
by thread and stack.

The machine's load was about 60 on 32 cores, and the run made 169,300 events per CPU-second. **Compare shares, not times:** the last
column is an earlier profile of the release at the same rate, which came to 2,938 ns.

| Part | ns an event | Of that, page faults | Share | The release's share |
|---|---|---|---|---|
| Client, with its TLS (the release's is without) | 371 | 13 | 7% | 7% |
| TLS, sockets, checks, log and sync | 372 | 3 | 7% | 11% |
| Ledgers, with rows | 1,745 | 262 | 31% | 32% |
| Counters | 784 | 173 | 14% | 19% |
| Outbox, feed and snapshots | 196 | 15 | 3% | 4% |
| Raft, wake-ups, timers and all else | 893 | 1 | 16% | 16% |
| Compilers: 1,087 on the nodes, 141 in the client | 1,228 | 8 | 22% | 10%, with the collector |
| The nodes' collector | 60 | 20 | 1% | |
| All | 5,649 | 495 | | |

- **Compiling is the one part that grew.** Nine tenths of it is the optimizing compiler. It took 30 to 36 CPU-seconds of the minute at
  250,000, 400,000 and 550,000 events a second alike, so at 1.5 million its share should be near a tenth.
- In a flight recording of one node's first 95 s, the optimizing compiler made 1,735 methods. By elapsed time, 24% went to the ledger,
  15% to counters and 14% to TLS and its ciphers. `Judge.charge`, `ListenerDay.writeStates`, `Lookup.count` and `Lookup.setCapState`
  were each compiled two or three times, with up to 7 KB of much the same bytecode inlined.
- The largest method is `ListenerDay.fetch`, at 5%, whose job is to wait for memory. `Judge` follows with 8% in four methods.
- Page faults are nearly all the clearing of pages for tables that grow. This virtual machine's first use of a page is part of that.
- **The wrong guess was that copies, allocation or polling hid a cheap gain.** Each copy of an entry's bytes is 0.1 to 0.2%. The work for
  each message is flat: thread switches are 2%, the interpreter 2.4%, and no method is over 0.5%.

### Compiler options

The clusters of a row ran side by side, at a load of 110 to 190, so only the figures within a row compare. At 250,000 events a
second, acknowledgements stalled for seconds in every cluster.

| The nodes' CPU-seconds in the minute | Usual | Changed | Of that, compiling and threads that ended |
|---|---|---|---|
| **`TypeProfileLevel=0` and no `UseTypeSpeculation`**, at 400,000 a second, without stalls | 144 | 138 | 34 to 30 |
| The same at 250,000 | 117 | 114 | 35 to 32 |
| Again | 124 | 119 | 36 to 33 |
| Again, two clusters each | 111, 111 | 100, 108 | 35, 32 to 26, 30 |
| No `UseOnStackReplacement` | 117 | 139 | 35 to 36 |
| `MaxInlineLevel=9`, for both compilers | 124 | 130 | 36 to 34 |
| `MinInlineFrequencyRatio=0.05`, `InlineFrequencyRatio=0.6` | 124 | 122 | 36 to 30 |

The first was kept, for 3 to 4%. It does not slow applying: with the nodes' collector, `bench/run ledger --each 8 --events 40000000` took
394 to 465 ns of user time against 420 to 473, and less in all six pairs. Two shorter pairs with G1 had gone the other way, by 8 and 12%.
No run on a quiet machine, or of more than a minute, has checked it.

Four more ran once, in clusters that fell far behind, so they are only hints. Trap limits of 0, and `InlineSmallCode=1000` with
`MaxInlineLevel=9`, each saved a quarter of the compiling and made applying a fifth slower. `CICompilerCount=2` saved nothing, and the
quick compiler's usual thresholds compiled more.

### What to do next

Twice Flink needs 29% less CPU than 2.0.0 takes, and about 60% less with heavy listeners. The gains are estimates from the profile above, as shares
of the whole at 550,000 a second. The ledger and [the counters](counter-rows.md#a-second-round) have changed since, so part of them may be taken already.

| | Step | Gain | The catch |
|---|---|---|---|
| 0 | Profile the `heavy` case, and run it for ten minutes | | Flink gains 70% from such listeners and we gain nothing, although two events in five are refused. No profile says why. |
| 1 | Trace the spells in which acknowledgements take 0.8 to 2 s | | They came in three of six runs with the Java client, mostly with the CPUs no busier. The shared disk is a guess. |
| 2 | Less work for each message: one heartbeat and one sync for a node's groups, and fewer hand-overs between threads | 8 to 12% | It means a Raft of our own. Less at the full rate. |
| 3 | Compile the ledger's and counters' loops once: keep rare branches (a new page, a split, a minute's end) out of the inlined path | 3 to 6% | Only a node's first minutes gain. Count compilations with `jdk.Compilation`. |
| 4 | Two counter copies, not three | 4% | A failure then waits for a load. |
| 5 | Fewer bytes for each event and key, since each fresh byte is cleared first | Up to 4% | Touching pages before the load would only move the cost out of the benchmark. |
| 6 | Let `PagePool.shrink` leave a halved slot's pages to the next halving, which now takes fresh ones | 0.7% | Up to a slot more memory for each table. |
| 7 | Stop Ratis's pause monitors, one thread for each replica | 0.6% | They also make a paused leader step down. |
| 8 | Apply an entry from Ratis's bytes, without the copy in `MachineDriver.apply` | 0.2% | Too small to measure on a shared machine. |

## Runs along the way

Rows with the same letter ran in this order on one quiet machine. Commit 90f9f06 gave local nodes a young generation of 63 MiB by
mistake, and they ended at 22.8 GB; with that mended they end at 13.2 to 13.6 GB.

| | Case | Commit | Minutes | Events per CPU-second | Verdicts, millions a second | Ack p99 | Worst lag |
|---|---|---|---|---|---|---|---|
| A | `peer`: `hushcount` | 506a67a | 1 | 236,200 | **1.37** | 5.1 s | 1.6 s |
| A | `peer`: `flink` | | 1 | 279,000 | 1.50 | 0.5 s | 0.4 s |
| A | `peer`: `capped` | 506a67a | 1 | 435,200 | 1.50 | 0.2 s | 0.7 s |
| A | `peer`: `http` | 506a67a | 1 | 178,200 | 1.50 | 0.3 s | 0.6 s |
| A | `main --probe --quick` | 506a67a | 3 | 281,900 | 1.49 | 1.9 s | 1.2 s |
| A | `main --quick`, the baseline | 680604e | 1 | 122,800 | 1.42 | 3.9 s | 1.0 s |
| A | `main --hot 0.33 --quick` | 506a67a | 1 | 307,500 | 1.50 | 0.2 s | 0.8 s |
| B | `peer`: `http` | bf2fd6b | 1 | 141,800 | **1.41** | 3.6 s | 1.9 s |
| B | `peer`: `hushcount` | bf2fd6b | 1 | 312,800 | 1.50 | 0.2 s | 0.6 s |
| B | `peer`: `flink_capped` | | 1 | 671,700 | 1.50 | 0.1 s | 0.2 s |
| B | `peer`: `flink_kafka`, while the host was busy | | 1 | 130,900 | **1.16** | 15 s | 1.1 s |
| C | `peer`: `flink` | | 1 | 282,600 | 1.50 | 0.6 s | 0.4 s |
| C | `peer`: `hushcount` | 90f9f06 | 1 | 281,000 | 1.50 | 0.3 s | 0.5 s |

Flink's own figure moved from 209,000 to 338,000 between machines and hours, more than any one change of ours. So "level with
Flink", from run C, was too kind: three runs in turn gave 0.98, 0.85 and 0.89. Those were 281,400, 283,400 and 302,500 (a32ec6f)
against 287,900, 331,600 and 338,000. After the third round they gave 0.90, 1.03 and 1.03, on a host so busy that both sides lost
up to two fifths. On a quiet host, the release (c4296f6) gave 1.01, 1.10 and 1.05.

### On the way to 2.0.0

Three runs each of `bench/run peer --cases hushcount,flink`, in turn on one quiet machine. At fe61835 all three copies still judged every event.

| | Events per CPU-second | Flink's, in the same run | Ratio | Release lag, s |
|---|---|---|---|---|
| 1.0.0 | 274,700 (a busy host), 357,800, 337,300 | 288,400, 323,000, 343,800 | 0.95, 1.11, 0.98 | 1.5, 0.34, 0.62 |
| fe61835 | 348,100, 342,700, 332,600 | 333,600, 336,300, 354,400 | 1.04, 1.02, 0.94 | 0.45, 0.52, 0.47 |

Three measured minutes (`--cases hushcount --minutes 3`), each row on another such machine:

| | Events per CPU-second | Ack p99, s | Client's cores | Memory, GB |
|---|---|---|---|---|
| 1.0.0, three runs | 294,400, 348,300, 330,400 | 0.58, 1.8, 2.3 | 0.46 to 0.48 | 30 to 31 |
| Shortly before 2.0.0, one run | 423,400 | 0.58 | 0.35 | 25 |

A run of one minute on that last machine made 449,900, but **fell behind** near its end, with an ack p99 of 3.4 s.

### Releases 1.0.0 to 3.0.0 beside Flink

`bench/run peer --cases hushcount,flink` on a fresh 32-core AMD EPYC virtual machine that ran nothing else, with 1.5 million events a second
offered for one measured minute. [performance.md](../bench/README.md#beside-flink) has the method. Release 1.0.0 and 2.0.0 (00fabdf) ran in turn, with no
warm-up run, so the first row is the machine's first. Every run in this section passed its checks.

| Run | Events per CPU-second | Flink's | Ratio | Verdicts, millions a second | Ack p99, s | Lag, s: ours, Flink's | Memory, GB: ours, Flink's |
|---|---|---|---|---|---|---|---|
| 1.0.0, first | 272,200 | 287,200 | 0.95 | 1.50 | 0.38 | 0.53, 0.70 | 13.3, 20.5 |
| Second | 327,100 | 343,100 | 0.95 | 1.50 | 0.24 | 0.35, 0.50 | 13.0, 19.9 |
| Third | 284,500 | 307,700 | 0.92 | 1.50 | 1.1 | 0.49, 0.39 | 13.4, 20.4 |
| **2.0.0**, first | 477,000 | 331,800 | **1.44** | 1.50 | **2.1** | 0.45, 0.70 | 11.5, 20.2 |
| Second | 449,700 | 314,200 | **1.43** | 1.50 | 0.32 | 0.43, 0.51 | 11.6, 20.0 |
| Third | 461,600 | 324,400 | **1.42** | 1.50 | 0.32 | 0.42, 0.49 | 11.3, 20.0 |

**The aim of twice Flink is missed, and so is an ack p99 of at most 0.5 s in every run.** The host was busier during 1.0.0's runs, so compare the ratios.
The workload has fixed caps, so pacing's cost is not in these figures. Flink's memory reflects its heap's setting more than its need.

`bench/run peer --cases heavy,flink_heavy` has 2,523 events a listener. On a quiet 32-core machine, in turn, **3.0.0 made 0.43, 0.54 and 0.53 times Flink's
events per CPU-second**, and 2.0.0 made 0.83, 0.85 and 0.75. The difference is mostly the cost of remembering every id all day.
The table has earlier runs of 2.0.0 (81e08fe) in detail. hushcount refused 41 to 43% in the
measured minutes, and Flink 39% over its whole run.

| Measured minutes | Events per CPU-second | Flink's | Ratio | Verdicts, millions a second | Ack p99, s | Lag, s: ours, Flink's | Memory, GB: ours, Flink's |
|---|---|---|---|---|---|---|---|
| 1 | 437,700 | 550,700 | **0.79** | 1.50 | **0.76** | 0.28, 0.22 | 6.3, 13.5 |
| 1 | 468,400 | 571,300 | **0.82** | **1.48** | **0.85** | 0.80, 0.21 | 5.6, 13.6 |
| 3 | 441,800 | 507,400 | **0.87** | 1.50 | 0.28 | 0.32, 0.27 | 11.1, 19.5 |

**With heavy listeners hushcount is behind Flink.** The aim is twice Flink over ten minutes, and no run was that long. Under such large caps the noise is
large too: the check of counts would have seen an even loss of 25%, 15% and 4%, against 1 to 2% for 2.0.0 above.

| In turn with those runs, one minute each | Events per CPU-second | Verdicts, millions a second | Ack p99, s | Lag, s | Memory, GB |
|---|---|---|---|---|---|
| `--cases http`, one run; **the aim is 400,000** | 231,500 | 1.50 | 0.27 | 0.41 | 11.4 |
| The baseline, 680604e: `bench/run main --minutes 1 --quick` | 103,800, 133,800, 136,500 | 1.30, 1.45, 1.48 | 9.7, 3.0, 1.5 | Behind | 18.9 to 19.6 |

On three real nodes, `bench/run peer` offered 1.5 million events a second for one measured minute, once for each release. With heavy listeners e1c26bcd made 301,700 events per CPU-second, 3.0.0 made 302,900, and Flink 552,400.
**With light listeners it made 141,100 and acknowledged only 1.09 million a second,** where 3.0.0 made 441,800 and kept up.

# H20: a second fault or a power cut stops ingest for minutes

**Found by** the fault runs on real machines. **Partly fixed.**

**The wait.** A verdict needs the listener's whole day, so a shard gives none until one copy has loaded. After a power cut no copy has, and after a second fault the last one that had is gone.
A third deciding copy would take half as much memory again, and would not help after a power cut. [S8](S8.md) and [H19](H19.md) remove two things that lengthened the wait.

**Traced** with six pinned nodes, two to a core, on a machine that others used too. After a power cut at the end of an overload, the first shard had a leader after 90 s and the last after about 140 s.
In its first 55 s of processor time a node gave its preferred shard's load 6 or 7, and its others under 1 each. The compilers took 12, and large reads 6.
The copies that had led had up to 0.7 GB of log, and those that had fallen behind 1.2 to 1.4 GB.

**Cause of the needless part.** Only the preferred leader's load had the priority of verdicts, whether that node was dead, only stored, or had the longer log.
Every other load had the lowest, and so had a follower that had fallen behind, also once the shard waited for nothing else.

**Fix.** A copy that is behind asks the others for their backlogs. If none leads, the one with the least left is urgent (`Backlog`). The preferred leader's counts half, to spread the loads.

**Seen.** One node was killed under load, and a second killed and started 22 s later. From when its replicas ran again, the last shard took 20 s to have a leader before the fix and 11 s with it.
That is one run each on a busy machine, so it shows only that the fix works there. Two power cuts could not be compared.

**Cost.** One small call to each member every 0.7 s while a copy is behind. A preferred leader's load is no longer urgent while another leads.

**Events that turn `late` cannot be saved within the promises.** Take an event whose time lies in a power cut that outlasts the lateness. Its producer may have tried all along, or may have
held it back. The nodes get the same bytes at the same time in both cases. P2 says that the second is refused, so the first is too. The ways round that each break a promise:

| Way | Why not |
|---|---|
| Stop the lateness from running while a shard's log stands still | It counts the second event. Across midnight it also puts off the listeners' erasure. |
| Close the shard's minutes only as fast as its producers catch up | The same, and every release waits for stragglers. Current events would be `early`. |
| Judge by the time of the first try | That is the producer's word, unless a node saw the try. Even with nodes up, a producer's full buffer keeps most waiting events from ever being tried. |
| Answer `retry` in place of `late` | No later try could end otherwise. |

So the lateness has to outlast the outage. The default is an hour; the runs that refused events had minutes.

**Tests.** `BacklogTest`.

**Since the ledger keeps files,** a load replays about 32 MiB of log and opens only the leaders' slots. What is left is mostly the start of a JVM on one core: see [recovery](../ledger-recovery.md). `bench/run recovery` shows it.
[cold-starts.md](../cold-starts.md) has the latest trace and fixes, which `LoadOrderTest`, `StateFilesTest` and `DayLayoutTest` cover. `SpareOpeningTest` shows what stays open: one event waits for all of its shard's slots.
Opening them is now about three times as fast, and has the core to itself: see [opening-slots.md](../opening-slots.md), which also says why the slots that events need are not opened first.

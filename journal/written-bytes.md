# Writing fewer bytes for each event

**Three large nodes write a quarter less than before, and that is still too much for one shared disk** ([H94](bugs/H94.md)). The targets for processor time stay far off.
This entry follows [large-machines.md](large-machines.md).

## The problem

With light listeners each copy wrote 173 bytes an event: 67 to its log, 38 to its runs, 28 to its outbox, about 24 in checkpoints, and 16 for the counters. For three copies at 1.5 million events a second
that is 780 MB a second. The benchmark's disk takes bursts at over 2,000 MB a second, falls to 400 about every 30 s, and averages about 620.

## What was built

**Packed effects.** An effect has 38 bytes, of which 25 are hashes. The rest is nearly the same in neighbouring effects. `EffectPacker` stores 128 at a time, and leaves out the bits in which they agree.
Logs, messages and runs hold packs. Memory still holds plain effects, so no code that judges, replays or audits has changed.

**Held rows.** The outbox repeats the log's rows, and needs files only for snapshots. It can now [keep a minute's rows in memory](../docs/internals/shuffle.md#on-an-overloaded-disk), with the snapshot put off
until the counters have saved them. A snapshot that is asked for, as by an erasure, still comes at once and writes all rows. So what is durable has not changed.

The first version held rows on every large machine. But a restart then replays up to a minute of log, and makes that minute's checkpoints again. A node whose disk keeps up would pay that for nothing.
So rows are held only after slow writes.

## Measured

`bench/run peer --cases hushcount --minutes 1 --crash` on a quiet 32-core AMD EPYC virtual machine, at 0b2eae24 and at the same code without these changes. The builds took turns.

| | Before | After |
|---|---|---|
| Bytes written an event, over three nodes | 515, 525, 515 | 414, 384, 385 |
| Acknowledged, millions a second, of 1.5 offered | 1.21, 1.21, 1.19 | 1.32, 1.50, 1.40 |
| Events per CPU-second | 216,700, 220,500, 230,400 | 248,000, 239,600, 254,500 |
| Median acknowledgement, s | 4.4, 4.1, 4.7 | 0.38, 0.31, 0.89 |
| Its 99th percentile, s | 10.2, 11.7, 11.1 | 7.3, 5.4, 8.4 |
| Release lag, s | 1.6, 1.1, 1.0 | 1.8, 0.57, 0.78 |
| Memory, GiB | 16.2, 16.0, 15.2 | 17.1, 20.0, 20.2 |
| **From a kill of all nodes, late in a minute, to verdicts, s** | 20, 17, 15 | **24, 35, 36** |

The last row is the price, at about its worst. It was accepted since without held rows, every event on such a disk waits 10 s after one minute, and longer with each further one.
A disk that stalls only once pays it too, if all of a shard's nodes crash within the next half hour.

The changes were not timed apart on a cluster. By arithmetic, packing saves about 20 of a copy's 44 bytes there, and holding 24. The gain in processor time probably comes from the rarer snapshots and
the shorter overloads, since packing by itself costs time. These are single runs of `bench/run judging-once --events 15000000`, side by side on a crowded Xeon. They leave out Raft, which has
fewer bytes to carry, and the unpacking of entries.

| Without packing, and with it | Logged bytes an event | Bytes to files | Three copies, ns |
|---|---|---|---|
| `realistic` | 56.4, 51.4 | 52.8, 47.7 | 2,357, 2,449 |
| `tidewell` | 42.6, 39.0 | 61.5, 57.6 | 2,351, 2,403 |

So **under the default, paced caps a pack saves only 6 bytes an effect**, since pacing fills more bits of the cap state than the cluster benchmark's fixed caps do.

One more change came with these. A node's log showed a full collection of 268 ms in its second minute, brought on by the growth of compiled code. `SweeperThreshold` now puts that off. Its gain was not measured.

## Weighed, and not built

| Option | Why not |
|---|---|
| `Long.compress` for the packs | It is one instruction only on some processors, and only in fully compiled code. Two ranges of bits cover nearly the same. |
| Snapshots that link to the log's segments in place of outbox files | Restarts would stay short. But a snapshot is lent to other nodes and checked as a whole, and a lagging counter would need its chunks made again. It is the best thing to try next. |
| Leaving a key's hash out of the logged effect, since its row gives it | 5 bytes. A copy could no longer check that the leader charged the key that it counted. |
| Seven bits for each character of a key | 3 to 7 bytes, for about as much time again as packing takes |
| Summing a whole minute's rows | Three copies would each search a table of millions of keys, and the rows would all leave at the seal. |
| Fewer copies of an entry in the log and TLS | Clearing and copying arrays is 7% of a profile, in some twenty places. The largest has 0.7%. |
| Effects that the leader has sorted by slot | Sorting them takes 1.7% over three copies, and copies need not cut their slots alike. |

What remains for a copy is about 57 bytes of log, 28 of runs, 24 of checkpoints, 16 for the counters and a few for the outbox. The disk's slow phases allow 89 in all.

## Over three minutes

The gain in rate does not show in longer runs. With both changes, [three runs of three minutes](full-pipeline.md#beside-flink) took 1.02 to 1.20 million light events a second, and an earlier build took 1.15 over five on another machine.
So held rows may not be worth their slower restart. They need a run of that length with and without, and a fault check that reaches them; four tries at that did not.

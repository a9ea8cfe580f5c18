# Opening a day's state after a crash

## The problem

After a kill of all, nine one-core servers that led 1.5 GB each gave no verdict for 130 s ([H2652](bugs/H2652.md)). Nobody had profiled that.
This page covers the work that grows with the state: replaying logs, opening slots, and what competed with them.

Unless it says otherwise, a figure is from three nodes of one pinned core and 4 GiB each, without `train`. They led 0.53 GB each, of light listeners under caps of 600 points,
and were killed under load and started with their files out of the page cache. The machine had a load of 75 to 170 on 32 cores, and the same work took up to 40% more
processor time in one run than in the next. So options were compared side by side where possible.

## Where the time went

| Processor-seconds of a node until the first verdicts | 6.0.0, three runs | Now, one run |
|---|---|---|
| Opening slots | 4.1 to 6.5 | 1.0 to 1.2 |
| Counters' loading and recounting | 2.5 to 6.6 | Under 0.3 |
| Restoring snapshots and replaying logs | 0.8 to 1.8 | 1.1 to 1.3 |
| Compilers | 6.0 to 8.6 | 5.8 to 6.1 |
| The JVM's main thread | 1.8 to 4.3 | 3.8 to 3.9 |
| **Seconds until the first verdicts** | **25.2, 32.6, 38.6** | **19.1** |

The last column includes the other work on the start. Its tails had the length that a node with 1.5 GB keeps, and its logs were short.

On nine real servers with 1.6 GB each, 6.0.0 spent 16.5 processor-seconds on opening slots. It got about a fifth of the core, so that lasted until second 100 or so.

Of an opening with compiled code, at 4 to 7 ms for each MB of slots:

| Part | Share |
|---|---|
| Reading, decrypting and indexing the images, which were half of the slots' bytes | 14% |
| Reading and unpacking the tails, and making their filters | 17% |
| Sorting the tails' effects | 15% |
| Applying them: id filters, heads and tables | About 50% |

The kernel's clearing of fresh pages, which lies within those parts, was 16 to 28%. The cipher and the checksums were 3%.

## What changed

| Change | Gain | Cost |
|---|---|---|
| **Short tails for what a node should lead** (`StartBudget`). Together they hold about 256 MiB for each processor, and never less than 0.12 of the images. | 0.9 to 1.7 ms a MB, against 3.8 to 4.4; side by side, twice | See below |
| **Short logs for the same copies:** 40 MiB together for each processor, where each had had 32 | Not timed alone. A replay took 15 to 25 ms a MB, so four shards save about a second. | See below |
| **The threads that open slots wait for the compiler** (bin/node.options) | 2.7 and 2.8 s for the first 254 MB, against 3.6 and 4.2; side by side | A thread that replays effects pauses when that code is compiled anew |
| **All other work waits** until the leads are open and their first events judged (`LoadOrder`): followed copies' replays, checkpoints, reading files through, and the counters' loads | Opening got up to 65% of the core, against 45%. Before its first verdict a node had read 0.8 GB, against 1.7. | Copies and counters are ready later by as long as the opening takes, at most 30 s |
| **The outbox is checked as it is read,** and read through later like the listeners' files | 0.3 GB less to read first, which had been 0.1 processor-seconds | None: each header and slice has a checksum |
| **Light parts get an entry of their own** once the oldest part has waited 1.5 s | Not timed. On the nine servers a probe's few events were refused again and again, since no entry left within their 3 s. | One more small entry in flight |

The short tails are a wish and no limit: their checkpoints have the lowest priority, and hold up no events. Only the preferred leader's copy keeps them, since a successor opens just its part of one node's leads.

**The cost** was measured once, with three budgets on the three nodes of one cluster, at 100,000 events a second for two minutes. Each node led 0.76 GB in the end.

| Budget | Processor-seconds of checkpoints, reopening and snapshots | More, as a part of all 57 |
|---|---|---|
| None | 4.7 | |
| As built | 5.6 | 2% |
| As tight as for a node that leads 1.9 GB | 8.2 | 6% |

Those are upper bounds, since the first node began with short tails and so had next to no checkpoints of its leads to make. A node that leads under about 170 MB for each processor pays nothing for tails.

## The whole

These include [the other work on the start](start.md). The builds took turns on the same folders, under 70,000 events a second.

| Seconds until the first verdicts | 6.0.0 | Now |
|---|---|---|
| Light listeners, 0.76 GB led and growing. 6.0.0 had the benefit of the short tails. | 33.8, 51.3, 41.6 | 19.9, 20.6, 29.8 |
| `tidewell` listeners, 0.15 GB led, with 6.0.0's tails | 22.9, 22.7 | 14.3, 12.4 |
| Nine real servers, once each: 1.6 GB led, and then 0.7 to 2.1 | 181 | 51 |

In the last run, a split that had been ordered before the kill kept a child without a leader until second 44. The three slowest nodes had opened their slots after 33 to 38 s.
That build did not yet let light parts pass, or hold other work back for the first verdicts.

## A bug on the way

Some starts gave no verdict long after every slot was open. The leader took the rows that its load had brought back for new ones, which used up the allowance for counters that are away.
So it refused events until the counters had recounted. No release had that code. `UncountedRowsTest` shows it.

## What lost

| Option | Result |
|---|---|
| [`Unsafe` in place of memory segments](../experiments/opening-slots) | 3.1 and 2.7 s for the first 254 MB: no better than waiting for the compiler, and no faster once compiled |
| Replaying a whole tail in one batch | 3.1 and 2.8 s, and within the noise once compiled |
| Waiting for the compiler in the log's replay too | 13 to 18 ms a MB against 20, which is within the noise, and it would pause every follower |
| One opening thread, not four | The same processor time, and half as much wall time again |
| Judging a few listeners straight from the files | Not built. A section of a run is not sorted, so every round would read all tails. |
| Opening first the slots that the waiting events need | Not built. A batch of 100 events needs nearly all slots. And a seal passes events that wait for slots, so one listener's event would decide in which minute others count. |
| Keeping a cold winner from opening slots | Not built. It hands over within about a second, and its queued openings end with its allowance. |

## Wrong guesses

- That checking files was a large part. It took next to no processor time.
- That the nine servers' slots were open after 50 s, and that admission cost the rest. `hushcount_ledger_listener_bytes` counts a slot from the moment its opening is queued.
- That ranking the other work lower would do, as [was tried before](overload.md#the-start). Dozens of threads of lower rank, and the compiling that they cause, still take half the core.

## What stands in the way

The target of 20 s on the nine servers is missed. On their three slowest nodes:

- Opening began only at second 14 to 19, after the controller's election, the shards' elections and the logs' replay. The nodes were over half idle from second 5 to 10.
- It took 6 to 8 processor-seconds for 1.4 to 2.1 GB, of which 53 to 61% was in the kernel. On one machine that part is mostly the clearing of fresh pages.
- It got only 35 to 50% of the core. The compilers took about 18%, calls and their tunnel 13%, and judging up to 10%.

Besides:

- A node that has just become a shard's preferred leader has long tails until its checkpoints have gone round, and so has one that has just been upgraded.
- Heavy listeners were timed only below the budget. It applies to them too, and changes nothing once their tails are at 0.12, as on a full node.

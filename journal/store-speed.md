# The store's processor time, memory and disk

**The targets for processor time are missed.** Three copies should take half the time of 3.0.0's two judges with heavy listeners, and no more than theirs with light ones.
They take 0.82 and 2.1 times as much, down from 0.92 and 2.8, although the copies now also audit samples and the day's last effects. [listener-tables.md](listener-tables.md) has what came next.

All times below are from `bench/run judging-once`, in nanoseconds for each offered event and one copy. A pair of figures is from single runs that went side by side on a busy
machine, with about 10,000 heavy or 402,000 light listeners. Differences under 5% are noise.

## The run that took 11.5 times as long

One earlier run with light listeners gave the leader 9,969 ns. The guess was an id filter that overfills. **That run was never reproduced, and its cause is not known.** Four more runs
of that code and of a build just before it gave 1,263 to 1,750 ns. The guess is wrong for that day, which makes only 0.04 reads for 100 events.

A filter could still overfill whenever checkpoints fell behind, and would then slow down a node that was already short of time. It now adds layers instead. `SlotTest` gives one twenty times its capacity.

## The roofline, again

On this machine a cache line costs 8 to 10 ns among many others, a mispredicted branch about 9, and an instruction of the compiled code about 0.2. A count from the disassembly gives roughly 3,400
instructions for judging one heavy event, while waiting for fetched lines takes about 100 ns. So **the limit is instructions, not memory**, against what [slots.md](slots.md) concluded. No method has more than a tenth.

## What each change gained

| Change | Before, after |
|---|---|
| Keeping the loads that fetch ahead from being dropped by the JIT | Upkeep 259 to 240. Judging did not move. |
| Together: index buckets of one cache line, longer tails, grouping ids by the slot's own listener numbers, one copy less of an entry | Heavy: judging 682 to 616, upkeep 267 to 197, look-ups 102 to 69. These include the row above. |
| Together: a directory in place of gaps in heavy listeners' lists, an early exit from the filter, buffers of the right size, and filters sized by the day's pace | Judging 718 to 650. Upkeep did not move. |
| No huge page that an open slot does not fill, and less arithmetic in fetching ahead | 7,467 to 6,853 bytes a listener, in the same time |
| Warm followers replay 512 effects of a slot at a time | Not timed alone. It is meant for small entries. |
| Setting up the check of rows once a day, and looking after open slots without streams | They were 29 and 36 ns in a profile with entries of 300 events. Not timed afterwards. |

Tails are now 1.5 times the images under small caps. Under large caps they fall from 1 to 0.2 as midnight nears, which is when memory is shortest. A first rule let them take all the room that the images
would grow into. It forgot that filters have their room in advance, and so memory peaked at noon, 14% above midnight's.

## What failed

| Try | Result |
|---|---|
| Touching each event's lines again just before its turn, against stalls on the second cache level | 649 ns for 648 |
| Blocks of 64 events | 683 for 648 |
| Scanning pending effects, without filters for them | 21 ns in a profile, for about 6 |
| Replacing a filter before its last third | Reads fell by 1% over a day, since most come in the evening. It was kept. |

## Disks

A copy keeps 25.8 KB of a `tidewell` listener, of which 17 KB are ids. Rebuilding a lost zone's copies on the other 133 of 200 disks would allow about 16 KB, beside counters and retained days. By arithmetic the ids and their minutes
cannot go under 13 KB, nor the lists under 2.5. So no coding reaches it while ids are kept all day. Two zones can still lead every shard, with two copies of each.

## Still to try

- **Light listeners on real nodes are the worst gap:** three nodes that took 1.5 million events a second under 3.0.0 took 1.09 and 1.17 million in two runs, with the machine three quarters idle.
  Judging threads used 1.4 cores, counters 1.4, files 0.9, applying 0.8, the threads that take snapshots 0.7, and the collector 0.3. An untested guess is that the counters lag, admission follows them, and each snapshot reads a growing outbox.
- Followers' work counts three times. In a profile of three nodes with light listeners, files took 620 ns, applying 440, and two warm followers 250, beside 560 for judging.
- The judge works out again the hashes and addresses that fetching ahead had. Passing them on was estimated at 130 ns.
- A warm copy replays each effect twice, and reads back the image that it has just written.
- One thread does all of a node's checkpoints, and runs wait behind them.
- A third of a light listener's rows or more are tallies' and samples'. Copies could derive most of them from the effects.

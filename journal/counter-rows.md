# What a counter's row costs, and why it still has text

## The problem

Three copies count every row, so counters were a fifth of the cluster's time. The aim was a third of the 284 ns that a row took
in `bench/run counter`, all told. **It is missed:** counting takes 0.8 times what it did, and the whole 0.82 to 0.93 times.

[A second round](#a-second-round) then took a fifth or more off the counters in a real cluster, and nothing off that benchmark.

All figures are from a 32-core virtual machine at a load of 35 to 120, so every core shared its cache and its sibling. Compare
only within a table. Variants ran at the same time, and times are CPU time.

## The roofline

| Step | Least here, ns a row | Why |
|---|---|---|
| The slot's line and the entry's | 28 | A random line took 14 to 17 ns, with 256 read in one loop |
| The key's bit among the changed | 5 | A line from the last cache took 5 to 8 |
| Fresh memory, if a third of the keys are new | 11 | About 1 ns a byte, most of it in the host |
| Parsing and hashing 27 bytes | 17 | Ten rounds of SipHash in lanes, as profiled |
| Searching, adding, splitting pages | 20 | An estimate |
| The minute's run, saving it, and one merge | 30 | An estimate |

That is about 110 under this load, against about 175 for the same steps now. Java has no prefetch instruction, so waits for
memory add to the work and do not hide behind it.

The benchmark's 70 million rows also pay for the JVM's start. The compilers take 145 to 150 ns a row there, before and after,
which is itself more than the aim.

## What was kept

One thread gave 40 to 56 million rows to 128 shards, and a third of the keys were new. Each gain is the loss when that change
alone was taken out again, at the median chunk, in three runs.

| Change | Gain, ns a row |
|---|---|
| Hashing a batch's keys in vector lanes | 19, 12, 19 |
| A word of marks in each line of slots, with the successors of full lines fetched together | 15, 17, 16 |
| Each shard finds its slices by a search, where all 128 walked the whole list | 12, -2, 10 |
| All of them, with batches that span slices | From 148, 147 and 143 to 116, 126 and 111 |

The gains overlap, as each leaves less for the processor to do while it waits. Marks cost 2% more memory.

| Other change | Result |
|---|---|
| A minute's run reads only the counts, unless they may have been paged out | From 13 to 9 or 10 ns a row |
| Merging appends each point to its key's value, and follows no chain | From 25 to 20 ns a row, in one profile of each |
| Rows that close no minute stay on one thread for 40 ms, and skip the copies' look at the view | Not measured apart |

| `bench/run counter`, released / now | Counting | Saving | All told |
|---|---|---|---|
| 35 minutes, three pairs | 219 / 176, 205 / 163, 200 / 165 | 30 / 26, 25 / 25, 26 / 27 | 386 / 355, 353 / 332, 379 / 352 |
| 150 minutes, one pair | 177 / 135 | 40 / 37 | 269 / 221 |

In single profiles of `bench/run main` at 600,000 events a second, a node's counting threads went from 233 to 204 and 182 ns an
event, and its saver from 49 to 27 and 33.

## Rows of ids

A row could be the key's 96-bit id and a count, 13 bytes and not 29. [The experiment](../experiments/id-rows) times the steps
that would differ, from a ledger's block to a counter's batch, with the variants taking turns in one JVM.

| ns an event and copy, three runs | | | |
|---|---|---|---|
| Text | 60 | 78 | 83 |
| Ids | 25 | 32 | 35 |
| Ids, with the text kept beside them | 36 | 45 | 48 |

The text must be kept, since a key's noise is derived from it and any row may take its key to the floor. So the gain is 24 to
35 ns, where a node spends about 1,300 on an event: 2 to 3%. It is more where rows cross the network. Against that:

- A key can go from under the floor to listed in a minute's last chunk. Its text would then be fetched on the release's path,
  for a reason that follows from an exact count. Hiding that means a round trip in every minute's close.
- The outbox would write 40 bytes a row and not 29, unless the text were found again in the log, which names listeners.
- A stored day's shards follow another hash than its ids, and its log must give the same chunks again. So both kinds of row
  would stay in the product.

It was not built. It is worth another look if the outbox stops writing files.

A digest of the ledgers' history that merges by addition was not built either. Counts are already a sum. The history is a hash
of one cursor for each ledger, which every counter has, and merging gains nothing until rows pass through relays.

## What did not work

| Tried | Result |
|---|---|
| A short loop for each of adding, noting the change and testing the floor | 3 ns slower than one loop. Only reads that miss gain from a loop of their own. |
| No separate fetch of the changed bits | 3 to 21 ns slower |
| Batches of 512; reading a slice ahead; splitting pages sooner | Nothing above the noise |
| 8 or 40 chunks for each visit to a shard, in place of 2 | No gain. I had expected the page tables to stay in the cache. |
| The ledger copies a row as four words | Nothing: the copy waits for memory, not for the call |
| The ledger orders a chunk's rows first, and then writes them in order | From 19 to 22 ns, and to 26 or more with the copy by words. The rows have left the cache by then. |

So the ledger's side is as it was, at about 20 ns to sum a row and 18 to cut it.

A first profile blamed reads of the tables for 170 ns a row. That was the warm-up: until the optimizing compiler gets to it, each
access to native memory runs some twenty profiled calls, whose counters eight threads were sharing.

## A second round

The first round was timed on `bench/run counter`, whose six shards each take 4,000 rows at a time. A node had 128 shards, which took
200. So the second used the keys of `bench/run main`, of which 39% are new, with the variants taking turns on each chunk in one JVM.
That shows a difference of 1% while the machine's speed swings by half. Compare only within a line. Fresh pages were timed apart.

### Beside the prototype

A counter with id rows and one table that never grows took 88 ns a row, where ours took 129, and 118 after the first three changes below. In
profiles, the difference was parsing and hashing (about 18), warming up (8), splitting pages (5) and the candidates' bars (5). Both
spend the largest part waiting for memory. Neither figure has fresh pages, which took 3 to 47 ns a row by the host's state, nor saving, at 15 to 26.
**So 90 ns all told is reached only on a quiet machine with warm pages, and without the compiler:** 73 for rows, 3 for pages, 17 for closing and saving.

### What was kept

| Change | Before, after |
|---|---|
| Searches go on to their next lines together, and plainly new keys skip the second search | 129.3, 126.7 ns a row |
| An entry is checked and raised in one loop; rows near the floor go to a slow one | 126.7, 122.7 |
| Rows of one length are parsed without waiting for each other | 122.7, 119.9 |
| Batches of 512, not 256 | 119.9, 118.5 |
| Batches of 640, which hold a whole slice | 109.3, 107.5; nothing at the median |
| [48 shards](counter-shards.md), not 128 (separate processes at once; 16 shards took 117) | 142, 124 |
| **A shard takes 15 chunks at a visit** (`Gathering`), not 1; 2 chunks took 126 | 139, 109 |
| **Slots of five bytes, twelve to a line** (`SlotLine`): bytes a key | 32.8, 25.9 |
| The same: fresh pages; the rest | 34.3, 27.5; 83.3, 83.8 |
| A checkpoint's ids are copied a page at a time: saving | 19.3, 15.1 |
| **Runs are written on one thread**, not four: a first minute's CPU-seconds; its seconds | 0.94, 0.50; 0.26, 0.29 |

The first round had found no gain in more chunks at a visit. A visit's first rows miss the shard's directories and its bits of changed
keys, and the code above the loops is called often enough to be compiled with all of them inlined. With five-byte slots the first
change gave way to a simpler one: one line is searched in the batch, and the tenth of the rows that need more go one by one. That saved 3 to 5 ns again.

On a quiet 32-core machine, `bench/run main --minutes 1 --quick` ran with and without all but the last change, in turn:

| Three runs | Without | With |
|---|---|---|
| The counting and saving threads, ns an event over three copies, warm-up included | 812, 694, 727 | 557, 502, 492 |
| Events per CPU-second | 331,100, 340,900, 310,200 | 384,200, 425,800, 359,400 |
| Release lag, s | 0.59, 0.46, 0.48 | 0.56, 0.44, 0.40 |
| The nodes' memory, GB | 12.5, 12.6, 12.7 | 11.4, 11.7, 11.3 |

The first run paid for the host's pages, and the host held up the other two without the changes more than those with them. The ledgers'
threads, which did not change, took 13 to 16% less too, so the gain is nearer 20% than 31%.

Those runs showed that a minute's end cost the counting threads 8 to 15 CPU-seconds, where one thread needs about 1 on each node. Eight threads
wrote the runs in code that was still being profiled, and fought over its counters. That led to the last change, which was not run at the full rate.

`bench/run counter` gained nothing: 288 and 334 ns all told, against 278 and 327 at the same time. Nearly half of that is outside the counting
and saving threads, in the compiler and the collector.

### What did not work

| Tried | Result |
|---|---|
| `Unsafe` in place of memory segments and `VarHandle`s | 198 ns against 197 to 199, and 7 to 9% less compiling. I had expected it to halve the compiling. |
| Direct I/O for a checkpoint's ids, to spare the page cache | Saving took 18.0 ns a row against 15.1. |
| SipHash's last rounds in one loop | A third less compiling, which is 0.2 s; slower or the same |
| 64 chunks at a visit | 3% less than 8, for seconds of rows in memory |

| Weighed on paper | Why not |
|---|---|
| The count in the slot's line, for one miss a row | As many bytes as before, none of which could spill, and a minute's run would have to scan them all |
| Entries of 12 bytes, without the tag | The tag is what shows damage to a spilled entry, and places it in the file of ids. |
| The ledgers send each row's id | About 30 ns an event, after hashing twice in the ledgers and 12 more bytes a row. Format 1's rows would have to stay too. |

### What is left

A node's first close has the same fault as its first runs had: four threads took 0.7 to 0.8 CPU-seconds and 0.2 s, and one took 0.5 and 0.14 s.
It stays parallel, since later closes are compiled and a release waits for them. The first seconds under load probably lose in the same way.

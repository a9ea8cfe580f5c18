# What a counter's row costs, and why it still has text

## The problem

Three copies count every row, so counters were a fifth of the cluster's time. The aim was a third of the 284 ns that a row took
in `bench/run counter`, all told. **It is missed:** counting takes 0.8 times what it did, and the whole 0.82 to 0.93 times.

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

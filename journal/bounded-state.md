# A listener's state stops growing

[Judging in passes](judging-in-passes.md) has since changed the sizes of records, lines and filters. [Ids no longer expire](bugs/A7.md), and [filters are not overfilled](bugs/A17.md).

## The problem

[Sheets](listener-table.md) kept 16 bytes for each counted event until the day ended. A day of 40 million listeners with
thousands of events each needed terabytes, and a heavy listener's event cost 2.7 times a light one's. The aims were 5 KB for a
listener of 3,000 events (6 KB with spaced repeats), at most 2.4 KB over three copies for an ordinary one, and 200 ns an event where sheets took 320 to 816.

## Plays by key: a filter or count-min

Both only overstate, so both only tighten caps. [The experiment](../experiments/plays-by-key) judges generated listeners of 2,500
to 3,500 events exactly and then with each, at equal sizes. The figures are counted events lost, in percent, at 2, 3 and 4 KB.

| n² rule | Filter of (key, n-th play) | Count-min, 4 bits, 2 cells | 3 cells |
|---|---|---|---|
| 4,000 points, 4 a key | **0.83, 0.14, 0.03** | 9.6, 5.3, 3.4 | 9.3, 4.6, 2.6 |
| 8,000 points, which few reach | 0.14, 0.02, 0.01 | 0.32, 0.16, 0.09 | 0.16, 0.07, 0.03 |
| No repeats, 3,000 points | **2.7, 0.46, 0.11** | 24, 16, 11 | 25, 15, 9.6 |

| Spaced repeats | 3,000 points, 4 a key | 8,000 points, 16 a key |
|---|---|---|
| The filter with no times | 19.5, 19.2, 19.2 | 11.7, 11.5, 11.4 |
| One word in eight holds times, of 128 minutes | 7.3, 5.8, 5.2 | 4.8, 4.2, 3.9 |
| Two words, of 128 minutes | 5.1, 3.9, 3.6 | 3.8, 3.4, 3.3 |
| Two words, of 64 | 3.7, 2.5, 2.1 | 2.2, 1.8, 1.7 |
| **Two words, of 32** | **3.1, 1.9, 1.5** | **1.3, 0.9, 0.8** |
| Three words, of 64 | 3.3, 2.1, 1.8 | 2.0, 1.7, 1.6 |
| Count-min, 5 bits of count and 3 of time | 18.0, 13.1, 10.8 | 7.4, 6.3, 6.0 |

Count-min spends its bits on counts, although most keys are played once, and each error on a new key costs two points. The
expected winner for spaced repeats was count-min, for its times. But times work as well in cells of their own beside the filter.

Three things had to be added to the filter.

- **Much played keys.** Probing play after play cost 550 ns an event with tracks by Zipf's law and a large `per_key`. The filter
  now holds a key's first four plays, all in one cache line, and the few keys with more go into the exact table.
- **Its size.** Caps may be a million points while listeners have 500 events, so they cannot give the size. A filter cannot be
  resized either: doubling it by copying keeps all its errors. So it is sized from the listener's own pace and spending once its list is
  full, and further filters are added if that was too little. The daily rhythm makes that happen to most listeners, who end at 11 bits a play where 9 would do.
- **Leaving a filter early.** A full filter's errors apply to every later event, and would break the 1%. So one that will not
  last the day is left at 13 bits a play. `LargeCapsTest`'s worst case, with no repeats and all points spent, loses 0.8%.

## The layout

| Option | Bytes for an ordinary listener, one copy | Verdict |
|---|---|---|
| Sheets, which move as they grow | 700 | The start |
| All ids and keys in shard-wide hash tables | About 1,100 (on paper; a prototype had 1,189) | Meets 2.4 KB only with two copies. Fresh pages cost up to 2.9 ns a byte here, so bytes are time too. |
| **A list that never moves, and tables only beyond 180 events** | 747 at the day's end | Chosen |

A list is a record of 192 bytes and a chain of chunks of that size. Nothing is copied as it grows. It also lets a filter start late,
and be sized from what the list shows. The tables are cuckoo tables with two cache lines an entry. An expired id's place is simply
free, which linear probing would need tombstones for, and each entry names its owner in 24 bits, so no listener can meet another's.
The price is paid by listeners with over 180 events under exact caps: about 36 bytes an event where sheets took 16.

**Slots are not of a fixed number.** Thousands of fixed slots would give a small shard tens of megabytes of empty pages, and a
large one metadata that misses the cache. Nor do the ranges of running shards fall on their borders. So a table starts as one slot,
and halves a large slot just where a split would halve the shard. Which slots a replica has changes no answer.

**Snapshots undo bytes, not events.** Undoing an event would have needed an inverse for unpacking, for filter bits and for expiry.
Instead a dump notes what is overwritten in pages that it has yet to write, and puts it back in the copy. The file is the flat
pages, and loading appends them and rebuilds only the index. Appending to a list needs no note beyond the head's.

**Memory returns.** Only its region knows a page's address, so the pool moves its highest pages into gaps and gives back whole huge
pages. A parent drops the child's slots at the split, which replaced a second copy of its own half. At midnight yesterday's filters
and rollups go at once, and its ids as they expire.

Format 1 is read into exact tables, with its notes undone there. `FormatOneTest` replays a log that the first release wrote, to the
same verdicts and digests. The limit of 10 GB for a table is gone, so a format-1 log that had met it would replay differently, and its day be withheld.

## Memory

`bench/run listeners` has [the figures](results-of-4.0.0.md#a-listeners-state). The aim for spaced repeats is met. That for the n² rule is
met as a mean over the day, and missed by 9% at the peak of the daily rhythm, where ids take 1.9 KB and filters 3.0.

| Change | Gain by itself |
|---|---|
| Counting the time cells as part of a spaced filter's size, not on top of it | 0.9 KB of 3.7 by arithmetic, for about 1.5% more refusals |
| Expecting repeats to grow dearer, with 9 and 10.5 bits a play for 8.5 and 11.5 | 0.2 KB of 3.3, for 2.3 filters a listener in place of 1.7. Half of that expectation was kept. |

## Time: the aim is missed

The roofline is cache lines, at about 13 ns each when fetched together, plus the work that is not the tables'.

| ns an event, on a quiet machine | 8 events a listener | 30 | 3,000 |
|---|---|---|---|
| Lines: index, record, chunks or id lines and filters, and the place written | 3.5 | 4.7 | 8 |
| Their cost | 45 | 60 | 105 |
| Reading the batch, hashing keys, rows and tallies (profile) | 105 | 105 | 105 |
| Roofline, with no time for deciding | 150 | 165 | 210 |
| Sheets, median of three | 289 | 311 | 860 |
| Slots, at first, alternating with those | 327 | 381 | 487 |

So 200 ns was out of reach for heavy listeners unless rows get cheaper, and left 50 ns for a light listener's tables and caps.
The wrong guess was that a list which never moves would be much quicker than a sheet. It saves the moves, about 30 ns, but
needs as many lines, and its code is no shorter. The caps also do more than they did, with tiers of tallies and a rule for each rollup.

What followed was measured on overloaded machines, where one run differs from the next by 15%. Only the first two changes stand out by themselves.

| Change | Result |
|---|---|
| A table for much played keys, long strides for a growing id table, and its minutes in one word | 1,580 to 790 ns at 3,000 events |
| Pages of 64 KB, four bytes for each one's address, and an empty record in place of a branch for new listeners | Finding a record had waited 30 ns for the page's address. With masks that let the JIT drop bounds checks, and fewer halvings: 640 to 500 ns at 8 events. |
| Not fetching the line that an event only writes | **Lost** in five pairs of six, by about 10%. A store that misses stalls the stores behind it. |
| Fetching a record's third line with the first two | No better than fetching just the line that is needed |
| Blocks of 64, 128 or 256 events | 256 was best at 30 events in three runs of three |
| Fetching new records and chunks ahead, rests from the front, and the steps of a look-up compiled apart | Together with the larger blocks, from 1.13 and 1.23 times the sheets' time to 1.04 and 1.01, though on different machines |

Light listeners thus cost what they did, and heavy ones 0.6 times. Writing a snapshot takes a quarter of the time at 8 events, a
third at 30 and a fifth at 3,000. The slowest entry, which halves a slot, takes two to three times as long as with sheets.
What is left to try is deciding a whole block in passes over arrays, so that the caps' rule and the rows compile to short loops as the look-up does.

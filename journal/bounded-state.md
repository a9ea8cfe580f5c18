# A listener's state stops growing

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

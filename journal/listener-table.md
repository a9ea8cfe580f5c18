# The listener table

The sheets described here were the first release's. [Flat slots](bounded-state.md) have replaced them.

## The problem

Every copy of a ledger asks three things about every event: was this id counted, what has the listener spent, and how often
has the listener had this key. Applying entries was 37% of a node's time. The aims were 150 to 200 ns an event, 16 bytes for
each counted event plus 64 for each listener, and no more time for a listener with 3,000 events than for one with 30.

**The memory aim is met. Both aims for time are missed.** Current figures are in [the manual](../bench/README.md).

All times here come from a virtual machine (AMD EPYC, 3.4 GHz) at a load average of 20 to 270 on 32 cores. The timed cores ran
nothing else, but the same code still took from 260 to 420 ns within ten minutes. So compare only figures in one column, which
were taken at the same time.

## What memory costs

A C loop over 512 MB of huge pages:

| Access | Nanoseconds |
|---|---|
| A load that depends on the last | 208 |
| Independent loads of 1, 2, 4, 8 and 16 neighbouring lines | 13, 18, 26, 54, 110 |

So a miss that is not overlapped costs a whole event's budget, a new place 13 ns, and each further line about 6. Events are read
128 at a time (64 in these runs), and each link of their chains of loads is fetched for all of them together. Java has no prefetch instruction, so
that wait cannot overlap with computing. Fresh pages cost another 10 to 60 ns an event, depending on the host; only a smaller
table lowers that.

## Three layouts

| Layout | How it works |
|---|---|
| [Separate buckets](../experiments/ledger-split-buckets) | An index leads to a fixed head, and that to packed buckets of ids (10 bytes each) and of keys with their states (6). Four places, two searches, two things to grow. |
| One record, scanned | Head, keys and ids in one run of memory, compared one by one. A record over 1.5 KB is split by hash. Two places, but every line of the record is read. |
| **A sheet of events** | One run of memory lists the events: id, minute and main key in 14 bytes. 16 bits of the id and of the key stand together at the front, and one pass compares both for eight events at a time. |

A sheet stores no key state. The cap rule's state does not depend on the order of events, so it is folded from the minutes of the
entries that match. That saves two bytes, and means that a sheet is only ever appended to. 160 events fit, which covers the default
caps. A listener with more is unpacked into parts of up to 128 ids or keys, found through the same index; the keys of rollups
are always in parts.

The three ran in turns in one process, over 12 million events with tracks by Zipf's law, at the default caps. Times are the whole
state machine's, in nanoseconds an event, with bytes an event in brackets. The sheets also had the cheaper rows described below.

| | Sessions of 8 events | 100 events each | 300 each, most capped |
|---|---|---|---|
| Separate buckets | 512 (28.4) | 709 (15.9) | 626 (6.1) |
| One record, scanned | 444 (25.0) | 641 (15.6) | 675 (6.0) |
| **A sheet of events** | 345 (22.9) | 506 (14.2) | 501 (5.6) |

`bench/run ledger`, 60 million events, the two layouts side by side on two cores:

| Events a listener | 8 | 30 | 3,000 |
|---|---|---|---|
| Nanoseconds an event: buckets, **sheets** | 491, **347** | 517, **335** | 923, **905** |
| Bytes an event; the aim | 26.1, **21.2**; 24 | 18.5, **16.6**; 18.1 | 15.6, **15.9**; 16.0 |
| Writing an image, ns an event | 32, **19** | 14, **9** | 15, **22** |
| Loading it | 117, **9** | 77, **18** | 71, **10** |
| Slowest entry of 5,000 events, ms | 270, **12** | 57, **11** | 20, **16** |

With 25 million listeners and 200 million events it was 350 ns and 20.3 bytes an event, and loading took 4.9 s. Loading is
mostly fresh pages: other runs took up to 78 ns an event. The best pair measured, on sessions, was 405 against 259 ns.

**Heavy listeners gained nothing, and now cost 2.7 times as much as light ones.** In other runs they were 2 to 16% slower than with
buckets. Their event needs three sheets and three lines of the index, and grows two packed lists. Equal time would need tables with
empty slots, and the 16 bytes leave no room for any.

A second try at them also failed. On paper, cuckoo buckets, an ordered table and a sorted run behind a buffer each come to 500 to
600 ns, and the first two need over 16 bytes or fingerprints shortened by their place. Handing each part's slot from the prefetcher to
the search gave 839 ns against 948 in one process, but lost in three pairs of processes (850, 910 and 1,050 against 772, 801 and 979).
Fetching a key's state ahead only moved the wait. None was kept. The default caps let no listener reach this path.

Rollups gained less, since their keys take a second sheet. With one rollup, sessions went from 732 to 708 ns and from 33.7 to
36.2 bytes an event; listeners with 30 events went from 744 to 595 ns, at 24 bytes either way.

Rejected on paper:

| Layout | Why not |
|---|---|
| One hash table of ids for the whole shard | Among 10⁸ ids of 64 bits two collide on one shard-day in 4,000, and then one listener has changed another's verdict. With the listener in each entry, and empty slots, it takes about 30 bytes an event. |
| An open-addressed table per listener | Needs a load near 0.9, where a miss probes 50 entries, and is rehashed each time it grows by an eighth. |
| A shard-wide log of events, with a chain per listener | It would make snapshots incremental. But the links bring it to 18 bytes, and a repeated key walks a chain of dependent misses. |
| Chains of fixed blocks | Never copies, but each link is a miss that depends on the last. |

## Details

An id's fingerprint is 64 bits, and is compared only within its listener. A key's is 32 bits and depends on the listener. A listener
with 3,000 keys meets a false match once in 1.4 million events, and it can only make a cap tighter.

Main keys and rollups' keys are in different parts. A first draft shared them, which was a flaw: a copy restored from an image
may have unpacked a listener earlier than its peers, so a collision between the two kinds would have made copies disagree.

A sheet grows by 32 bytes up to 256 and by 64 after that, by moving to the pool of the next size. Free lists alone would not do,
since all listeners grow through the same sizes during a day and would leave each size stranded. A pool with two pages' worth of
holes empties a page into them.

The index is a set of 32 KB pages that split one at a time, which removed the pause of doubling it. A cache line holds eight slots
and their eight marks, so a look-up usually takes no wrong branch.

| Also tried | Result |
|---|---|
| **Asking for a sheet's first two lines together** | 387 ns against 421; with three lines, 396 |
| Blocks of 16 or 32 events | 2 to 5% slower for sessions, 2 to 3% faster for heavy listeners |
| Growing by 64 bytes from the start | The same time, and 10% more memory |
| Growing by an eighth | 3% faster at 100 events each, for 4% more memory |
| Parts of 64 entries | 7% faster for heavy listeners, but 17.7 bytes an event |
| Fetching the index line that a full one spills into; fetching a part of keys whole; listing a page for an image without branches | No gain |
| `sun.misc.Unsafe` for every access | The same for sessions, 8% faster for heavy listeners, and 0.8 s less compiling. Not worth an API that is being removed. |
| [Checked `MemorySegment` accesses](../experiments/ledger-checked-memory), with the buckets | 1,084 ns against 713. One segment over all of memory compiles to bare loads. |

The wrong guess was that cache misses were nearly all of the cost. The scanned record halved the places that an event touches and
gained only 10 to 30%, or lost. With sheets about a third of the time is waiting for memory, a third is building, hashing and summing
keys, and the rest is spread over searching, growing and the caps. Nothing else is over a tenth. Getting much lower needs copies that
do not apply every event: see [the hot path](hot-path.md).

## Summing rows

Keys were summed in [an exact hash table](../experiments/ledger-exact-sums) and encoded when a chunk was cut. But most keys come once
in a chunk: summing turns 30 bytes of rows an event into 24. Now a row is written in its final form at once, and a direct-mapped
cache finds recent ones. A row holds at most 127 events, so that its count stays one byte.

| | Bytes of rows an event | Share of the profile |
|---|---|---|
| Exact table | 24.0 | 11.9% |
| Cache of 16,384 slots | 25.0 | 8.0% |
| 32,768 slots ([now **4,096**](hot-path.md#a-third-round)) | 24.5 | |
| 65,536 slots | 24.2 | |

The gain, about 15 ns, was too small to show in whole runs. Not summing at all would send a quarter more rows to three counters
each, and all of a hot key's events to one shard.

## Snapshots that do not stall

A shard's table reaches hundreds of megabytes. Copying a listener before its first change would stall when listeners are heavy,
since one entry touches most of the table. Instead the dump copies each listener's sheets as it finds them, in the order of the
index, and notes what each change overwrote in listeners whose turn has not come. Those notes are written last, newest first, and
loading them undoes the changes. The image is exact, and an entry waits for one piece: a quarter of an index page's listeners, or
128 KB if that is more. Loading copies sheets back and fills the index in order, with no search.

Every snapshot is still a whole one, of 15 to 17 bytes for each event in the table.

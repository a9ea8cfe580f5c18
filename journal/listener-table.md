# The listener table

## The problem

Every copy of a ledger asks three things about every event: was this id counted, what has the listener spent, and how often
has the listener had this key. An untuned trial took 630 ns for that among a million listeners. The aims were 150 ns, 16 bytes
for each counted event plus 64 for each listener, and no more time for a listener with 3,000 events than for one with 30.

The content alone uses up the bytes: an id is 8, its minute 2, a key's fingerprint 4 and its state 2. So there is no room for
empty slots, and the aim is met only as far as listeners repeat keys.

## Layouts considered

These were worked out on paper; only the last was built.

| Layout | Why not |
|---|---|
| One record per listener, scanned | 48 KB to scan at 3,000 events. |
| One hash table of ids for the whole shard | Fewest cache misses. But among 10⁸ ids of 64 bits two collide on one shard-day in 4,000, and then one listener has changed another's verdict. With the listener in each entry, and empty slots, it takes about 30 bytes an event. |
| An open-addressed table per listener | Needs a load near 0.9, where a miss probes 50 entries, and is rehashed each time it grows by an eighth. |
| Chains of fixed blocks | Never copies, but each link is a miss that depends on the last. |
| **Packed buckets of up to 96 entries, doubled when one fills** | Chosen. |

A bucket keeps 16 bits of each fingerprint together, so a search reads one to three cache lines, four tags at a time. It grows
by four entries, by moving to the pool of the next size. Free lists alone would not do, since all listeners grow through the
same sizes during a day and would leave each size stranded. So pools are kept dense by moving their last record into a hole.

A key's fingerprint is 32 bits and depends on the listener. A listener with 3,000 keys meets a false match once in 1.4 million
events, and it can only make a cap tighter.

## Measurements

`bench/run ledger`: the whole state machine on one thread, every event counted, tracks by Zipf's law, 12 million events. The
machine was shared, at a load average of 60 to 90 on 32 cores. Variants ran at the same time, and the same code varied by 20%.

| Nanoseconds an event | 30 events each | 3,000 each |
|---|---|---|
| Checked `MemorySegment` accesses | 1,084 | 1,668 |
| Unchecked addresses | 713 | 1,356 |
| **Also reusing 32 warm holes, and no second search before adding an id** | 666 to 723 | 930 to 1,218 |
| The same with buckets of 48 | 863 | 916 |
| Also fetching a repeated key's state ahead | 725, 780 | 970, 1,178 |

Memory is 18.5 bytes an event at 30 events each (the aim allows 18.1) and 15.6 at 3,000 (it allows 16.0), or 16.6 with buckets
of 48. **The time misses its aim by a factor of four to five, and heavy listeners cost half as much again as light ones.**

A C loop over 512 MB on the same machine took 440 to 490 ns for a load that depends on the last, and 24 to 34 ns for independent
ones. That is why events are read 64 at a time and each link of their chains of loads is fetched for all of them together. But an
event touches about ten lines, so even perfect overlap costs 300 ns there. Those passes are 36% of the time, growing buckets is
13%, searching lines that are already cached 19%, and summing and cutting rows 10%. With a listener's lines in the cache, as when
an image is loaded, adding an event's id and key takes 55 to 80 ns.

Wrong guesses:

- Checked accesses would be nearly free. They took a third of the time: each is a dozen instructions, so few misses fit in the
  processor's window, and the JIT ran out of its inlining budget. Direct `ByteBuffer`s were 13% slower still. The checked table is
  in `experiments/ledger-checked-memory`.
- Buckets of 96 would cost the same as buckets of 15. They take three more lines to search and five times as much to copy.

Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1` with 32 MB slabs) gave 747 ns against 874 in one run. They were left out
because slabs of that size would cost a node with twelve idle copies 400 MB. Not tried, and likely the largest gain: followers
that store the log without applying it, which would do this work once and not three times, at the price of a slow failover.

## Snapshots that do not stall

A shard's table reaches hundreds of megabytes, and writing it takes 25 to 50 ns an event. Copying a listener before its first
change would stall all the same when listeners are heavy, since one entry touches most of the table. Instead the dump writes each
listener as it finds it, and notes what each change overwrote in listeners whose turn has not come. Those notes are written last,
newest first, and loading them undoes the changes. The image is exact, and an entry waits for one piece of 128 KB, or one listener.

The one pause left is the doubling of the index of listeners: 60 to 120 ms at 400,000 listeners on the busy machine.

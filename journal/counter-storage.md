# How counters store a day

## The problem

A counter must add rows among millions of keys, close a minute in well under a second on one core, and give any key's
count at any earlier minute, in 48 bytes of memory a key. A three-node cluster has 128 shards on each node and keeps
hundreds of days, so whatever is done per shard (a sync, an open file, a mapping) is multiplied by 128.

The starting measurements gave 47 ns to add to a count among 7 million keys, and 0.8 ms for a sync on a small machine.
Figures below come from `bench/run counter` on a shared 32-core virtual machine at a load average of 30 to 180, as single
runs. They are good for comparing, and pessimistic as absolute numbers.

## One append-only file for each shard and day

The first sketch had a key file, a file for each tier of history and a manifest: four or more syncs a shard at each
checkpoint, and a copy that had to catch several files at one moment. Instead the day is one file of checksummed
sections, and a checkpoint is its new sections, a commit, and one sync. Any prefix is an older checkpoint, so a peer can
copy the file while it grows. One sync lets the commit reach the disk before its data, so recovery verifies the last
checkpoint and drops it if it is torn.

Only published minutes are written. Closed minutes wait on the heap, at about 3 bytes a changed key, and are read from
there. So a minute's end touches no disk, a full or slow disk delays no release until a sixth of the heap is waiting, and
nothing on disk is ever rolled back.

The file is written with ordinary writes, where a full disk is an exception, and read through a mapping. The JDK maps only
what exists, so the log maps 256 MiB or more and then cuts the file back; it grows into the mapping. That leaves one
mapping and no descriptor for each shard. Over 20 days on a test clock (three nodes, 128 shards, retention of 3 days), a
node held 170 to 182 descriptors and 131 mappings of its data throughout. With the heap fixed, its memory went from 704
to 740 MB between the sixth day and the twentieth, and was flattening.

## History: merged runs against one run a minute

A run maps a key's ordinal to its points. Runs are merged into spans of 12 and 144 minutes and keep every point, so a
look-up and a whole series both probe at most 31 runs. Both layouts were run side by side on a day of 1,439 minutes, 50,000
rows a minute and 14 million keys, all in the page cache. The other is in `experiments/unmerged-history`.

| | Merged (kept) | One run a minute |
|---|---|---|
| Look-up p99, open day / archive | 6.7 / 4.2 ms | 10.3 / 7.0 ms |
| 100,000 keys, open day / archive | 0.91 / 0.32 s | 2.2 / 1.2 s |
| Series p99, open day / archive | 6.0 / 3.7 ms | 11.7 / 5.3 ms |
| Log bytes a row | 5.7 | 3.9 |
| Archive | 710 MiB | 750 MiB |

With everything cached the gap was smaller than I expected. The stronger reason is a cold read, which was not measured: 31
probes against 1,440. The benchmark's checkpoints each cover many minutes, which are merged before they are written; on the
real clock all three tiers reach the log, so expect nearer 9 bytes a row.

A third layout, with only the last count in merged runs, was rejected on paper. A series would descend only where the key
changed, and its reads would show whether the key was played.

At midnight the log is rewritten without its superseded runs, and with the keys in a sorted table, so a closed day needs no
memory. One table from key to whole history would be the same bytes on every copy, but building it takes a random read of
ten runs for each key.

## Memory: 47.3 bytes a key

This was the first layout. [hot-path.md](hot-path.md) adds a second hash to each entry, and says why.

A 27-byte key takes 28 bytes in the mapped log, 8 for its place and count, and about 11.3 in the hash table. Counts have 24
bits, and the few larger ones live in a map. Slots of 4 bytes would save 5 more, but growing the table would have to read
and hash every key; with 32 hash bits in the slot it is one sequential pass. The first version grew the counts by copying
and took 48.6 bytes; pages fixed that.

History and cold keys can be paged out, which leaves 19.3 bytes a key that must stay in memory. A row for a key whose page
is out costs a disk read, one at a time. Running with less memory than state has not been measured.

## Adding a row: the target was missed

The aim was 50 to 80 ns. Among 14 million keys, a fifth of the rows new and the rest only mildly skewed, it is 320 to 540 ns
of CPU, by the machine's load. On this machine under load a dependent random read took 300 to 500 ns, an independent one 26 to 35 ns, and a fresh
page 3 µs. Rows go in batches of 64, with a pass each over slots, entries and keys so that misses overlap, and a row still
touches about 3.7 cache lines. In nanoseconds a row, with no new keys:

| | Hash | Prefetch passes | Find and add |
|---|---|---|---|
| First version | 18 | 112 | 127 |
| Also prefetching the second line of keys and slots | 17 | 185 | 77 |
| Second line of keys only, and comparing in place (kept) | 22 | 218 | 67 |

Moving misses between phases gained nothing, so memory is the limit. The kept version was about a tenth faster while keys
were being added. Huge pages (`glibc.malloc.hugetlb=1`) changed nothing: 397 against 388 ns. The next step is fewer lines
for each row, such as counts beside the hot keys. In `bench/run main` counters take about a seventh of a node's CPU.

Growing a table of 2 million keys pauses its shard. All shards fill at the same pace and would grow in the same second, so
each starts with a different size.

## Listing without a pass over the noise

Deriving noise for every key above the floor at every minute's end would cost over a microsecond a key. Each such key keeps
a bar instead, the least count that could list it in the next 64 minutes, and windows are staggered by ordinal. New bars
are computed with a minute's first rows. With 14 million keys, 2 million rows a minute and one core, a minute's end took
60 and 98 ms at the median in two runs. The worst took 400 and 560 ms of CPU (1.3 and 1.4 s elapsed, on a core shared with
other programs). Listing itself is still done at the minute's end: with 128 shards and 170,000 keys newly listed in each of
six minutes, the worst took 1.1 and 2.8 s of CPU, shared among eight threads. That release of a million rows was then read
in 2.0 and 2.8 s the first time, and in 1.2 and 1.6 s from the archive.

A jump of the test clock by a whole day publishes in 1 to 3.5 s with 128 shards and a few thousand keys. Bars are renewed in
empty minutes too: with 150,000 keys above the floor and unlisted, the jump took 7 to 9 s on several cores.

## Damage must never look like absence

An absent key's answer is bare noise, which gives away the count. Checksums verified at start-up are not enough, since a
mapped page can be read from the disk again at any time.

- Each 256-byte block of a table has a checksum and names the range of ids that it covers. One verified block proves that
  an id is there or is not, so the index needs no checksum.
- Counting and look-ups never read a log's saved key. Whoever does read one holds it against the key's second hash, which is in memory.

A test flips a bit in every byte of a log and of an archive, and demands the same answer or a refusal. It found that a
damaged key length escaped as a bounds error, which would not have started a repair.

# How counters store a day

## The problem

A counter must add rows among millions of keys, close a minute in well under a second on one core, and give any key's
count at any earlier minute, in 48 bytes of memory a key. A three-node cluster has 128 shards on each node and keeps
hundreds of days, so whatever is done per shard (a sync, an open file, a mapping) is multiplied by 128.

A row may cost 100 to 130 ns on each copy, and a sync takes 0.8 ms on a small machine. Figures come from `bench/run counter`
on a shared 32-core virtual machine at a load average of 30 to 300, as single runs on one core with a heap of 1 GiB. Other
programs shared the memory bus, so the same build varied by a quarter. Compare only runs that were made side by side.

## One append-only file for each shard and day

The first sketch had a key file, a file for each tier of history and a manifest: four or more syncs a shard at each
checkpoint, and a copy that had to catch several files at one moment. Instead the day is one file of checksummed
sections, and a checkpoint is its new sections, a commit, and one sync. Any prefix is an older checkpoint, so a peer can
copy the file while it grows. One sync lets the commit reach the disk before its data, so recovery verifies the last
checkpoint and drops it if it is torn.

Only published minutes are written. Closed minutes wait in memory, at about 3 bytes a changed key, and are read from
there. So a minute's end touches no disk, a full or slow disk delays no release until a sixth of the heap's size is waiting, and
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

**Merges come after the release.** They used to be part of the checkpoint that completed a span, so every twelfth release waited for one. A merge is now a checkpoint of no minutes, which a background thread
writes once that minute is published. If it has not by the next minute, that minute's checkpoint merges as before. These are three runs each of `bench/run counter --minutes 145 --rows 200000 --keys 3000000 --listed 5000`,
at a load above 100, so they are processor times and not lags.

| | With the checkpoint | Afterwards |
|---|---|---|
| The slowest save | 366 to 420 ms | 59 to 65 ms |
| The median save | 8.7 to 8.9 ms | 8.4 to 8.7 ms |
| Log bytes a row | 6.08 | 6.30 |

The first measurements showed little or no gain, because the benchmark began the next minute at once, or after 2 s, and the merge was not done. It now waits for the merging thread. The median save, which builds the minute's run and syncs
each shard's file, is untouched. Journalling rows as they arrive would shorten that, and has not been tried.

A third layout, with only the last count in merged runs, was rejected on paper. A series would descend only where the key
changed, and its reads would show whether the key was played.

At midnight the log is rewritten without its superseded runs, and with the keys' ids in a sorted table, so a closed day needs no
memory. One table from key to whole history would be the same bytes on every copy, but building it takes a random read of
ten runs for each key.

## Keys in memory: three layouts

| | Key bytes compared in the log | A second hash beside them | **Ids alone (kept)** |
|---|---|---|---|
| Last commit | before 1db73ee | before 8aa1df9 | |
| Hashes of a row | 1 | 2 | 1, of 128 bits |
| Cache lines of a row | 3.7 | 2 | 2 |
| Bytes a key: tables, and keys in the file | 19 + 28 | 36 + 28 | 32 + 12 |
| Growing | Rehash the shard into fresh memory | The same | Split one page of 32 KiB |
| Counting, ns a row | 320 to 540 | 186 to 242 | 115 to 148 |

The earlier two lost on every count but the first one's smaller tables, so they are in the history and not in `experiments/`.

A small C program settled the design. A read that misses the cache took 11 to 13 ns when its address was known ahead, whether
the reads fell in 12 MB or in 1.5 GB. Fresh memory took 0.5 ns a byte, and 2.9 ns the first time that the host had to supply
it. So a second miss is cheap, sorting rows for locality buys nothing, and every byte for a new key is dear. I had expected
the opposite, and had planned for one miss a row.

- **A key is 96 bits of hash.** With the 7 that pick the shard that is the 103 that the open day already relied on. Only a key
  that reaches the floor can ever be named, and the row that takes it there brings its bytes. So no other key's bytes are
  kept, in memory or on disk. The archive now uses the same id, and is little more than half as large.
- **Slots** (a tag and an ordinal) are in an extendible hash table. Splitting frees nothing, so each byte is touched fresh once.
  With an even hash all pages would split together, so the hash is bent to be twice as dense at one end. Slots took 15.7 bytes a key, and [now about 10](counter-rows.md#a-second-round).
- **Entries** (id and count, 16 bytes) lie by ordinal. Frequent keys come early, so the hot ones are dense.
- **Rows go in batches of 256**, a pass for each step. The first version computed addresses inside the loops that read them,
  and took 151 ns a row. Loops that only read took that to 124.
- **Readers take no lock that counting holds**, but for the microseconds of a split. Each closed minute publishes a fixed view.

Weighed on paper only:

| Design | Why not |
|---|---|
| One 16-byte slot with id and ordinal | Saves one miss, about 8 ns a row. But all of it must stay in memory, and splits move twice the bytes. |
| No table: sort each minute's rows by hash, and keep a sketch to find keys at the floor | Needs almost no memory, and would end the open day's [cache leak](privacy-review.md). A point takes 13 bytes on disk and not 3, in each of three tiers, which does not fit an 8 GiB disk. |
| Send the ledgers' hash with each row | Saves about 16 ns, and adds 12 bytes to a row of 29 that is stored three times and sent. |

Side by side, before and after. The first pair has 6 shards, 14 million keys and 35 minutes of 2 million rows. The second has 8
shards, 25 million keys and 6 minutes of 17 million rows, which is one node's part of the spike.

| | Before | After | Before, spike | After, spike |
|---|---|---|---|---|
| Counting, CPU ns a row | 231 | 115 | 242 | 148 |
| Checkpoints and merges, ns a row | not measured | 16 | not measured | 7 |
| A minute's end, median ms | 103 | 28 | 258 | 173 |
| The worst, CPU ms | 171 | 211 | 263 | 384 |
| Bytes a key | 64 | 32.4 | 62 | 31.6 |
| Writing and checking the archive | 11.7 s | 5.4 s | 19.3 s | 8.5 s |
| Archive | 620 MiB | 341 MiB | 982 MiB | 482 MiB |

**The budget is not quite met.** With the minutes' ends and saving, a row takes about 150 to 170 ns. With the compiler and the
collector of so short a run it is 190 to 250. In a profile, finding the key took 38 ns, parsing and hashing 23, fresh pages 13,
and adding 9. The worst minute's end got worse. It is probably the first, which here lists 100,000 keys in code that is not
compiled yet.

A whole day (1,439 minutes of 75,000 rows, 14 million keys) took 163 ns a row for counting and 42 for saving. A minute's end
took 3 ms at the median and 470 at worst. Loading it again, with an audit of every point, took 3.0 to 4.7 s in five runs, from
the page cache and in a JVM that was warm.

## The minute's end

What is left for the end is to test the candidates and to encode the changed counts. In a three-node cluster at 300,000 events a
second, with 10 million changed keys a minute, that took about 45 and 110 ms of CPU once compiled, and up to 275 ms together
before. Since then only candidates that rose or are over their bar are read, and the encoder does not branch on a count's size.
The first took the day's median from 5.2 to 3.2 ms. The second showed no gain above the noise: with dense changes the time goes
to reading all entries. With a program that kept the core 80% busy, the spike's minutes closed in 222 ms at the median and 715 at worst.

On [one core at 280,000 events a second](one-core-nodes.md#three-pinned-nodes) a close still took 0.36 s, and 1 s the first
time. In a profile, 25 of the counting thread's 29 samples in that second were the run. With three nodes at 1.5 million a second,
the unsaved runs also brought collector pauses of 0.3 to 0.4 s.

**The run is written after the release.** A digest is a sum that grows with the rows, and needs no run. I first thought that
deferring it could not help on one core, since a release cannot be read without the run. But until the next row comes, the table
holds exactly the closed minute's counts, so readers take them from there (`NewestMinute`). The run is written before the next
row, close or checkpoint, and a reader that is under way switches to it under a lock. An absent key reads a stand-in there too.

Deferring alone would only move the work into the time when the release is agreed and charts are asked for. So a copy that is up
to date takes no rows and saves nothing in a minute's first second (`Lull`). From the last seal, a close now takes 0.05 to 0.3 s,
which is left for listing. The lag went from 0.37-1.24 s to 0.20-0.34 s.

Writing the run is also what checks the counts that were paged out. A shard with entries in the scratch file therefore still
writes it before the digest, and gains nothing. On a 4 GiB node that starts at about 21 million keys; the pinned nodes never spilled.

| Weighed on paper | Why not |
|---|---|
| Log each row's new count through the minute | The log is not in the order of ordinals, so it needs a sort at the end, or an index. |
| Go on counting, and copy a count before its first change | A branch and a map in the row's path, all minute, to save a second's rest. |
| Let the first reader write the run | A chart reads every shard, so it would wait for them all. |

**Unsaved runs lie off the heap** (`RunBuffers`), in one buffer for each shard that is used again every minute. Memory that the
collector frees would be held, once promoted, until a full collection that may never come. Each shard counts its readers
instead, and a saved run's buffer is reused or freed only when there are none. The buffers are in shared arenas, so a reader of
a day that is dropped gets an exception. The pauses at 1.5 million a second were not measured again.

## Listing without a pass over the noise

Deriving noise for every key above the floor at every minute's end would cost over a microsecond a key. Each such key keeps
a bar instead, below which it cannot be listed in a window of minutes. Windows are staggered by ordinal, and new bars are
computed with a minute's first rows.

The floor is 32 and the exact bar 600 to 900, so most candidates are nowhere near it. They get a rough bar from the largest
Gaussian of each level and the Cauchy-Schwarz inequality. That is a bound and not an estimate, so no listing changes.

| | Window | Cost | Bar |
|---|---|---|---|
| Exact | 64 minutes | 2.5 µs | 580 to 870 on average |
| Rough | 256 minutes | 1.5 to 2.0 µs | 270 to 330 at the median |

With 150,000 candidates, 1,405 empty minutes took 8 s and not 15. Skipping keys that would need eight deviations of noise would
be cheaper still, but is a second floor that the proof does not have.

## More state than memory

| Counters hold | Then |
|---|---|
| Under a sixth of the machine's memory | Tables are in huge pages. History is in mapped files, which the system may drop. |
| A sixth | New entries and candidates' keys go to a mapped scratch file. New keys only append to it, and the hot ones are already in memory. |
| A third | The node refuses events. At 4 GiB that is about 63 million keys. |
| Two fifths | A shard that needs another page stops and says why. The node lives. |

Slots never spill. Each new key would dirty a random page, which the system would write back again and again, and a damaged slot
would make a key look absent.

In a memory cgroup of 1 GiB with a heap of 256 MiB, 19 million keys and 248 million rows made 2.1 GiB of state. Every sampled count
was right, also after a restart and from the archive. A row took 214 ns of CPU, a minute's end 19 ms at the median and 1.3 s at
worst, a look-up 6.9 ms at the 99th percentile, and a restart 11 s. A look-up of 100,000 keys took 5.4 s. The scratch file
probably stayed in the cache there. That run was before the file of ids, [below](#look-ups-of-spilled-keys), whose
figures include a scratch file that is not cached. A day with only one
or two rows for each key meets the refusal before its state is twice the memory.

Mappings are marked for random reads, since this machine's disk otherwise read 8 MiB for each touched page. Passes over a whole
section ask for it ahead, as do large look-ups, which took 13.7 s without that. Small reads halved a cold look-up, to 6 ms. They
also uncovered the neighbour attack that large reads had hidden, which is [now evened out](safety-review.md#the-neighbour-attack).

An audit used 16 bytes of heap a key, and writing an archive over 30, so a large shard could have ended the JVM at a restart or at
midnight. The audit now walks all runs side by side, and the archive is sorted in passes, with 4 bytes a key.

## Look-ups of spilled keys

A slot has only 32 bits of a key's id, so a look-up read the rest from the key's entry, and an absent key read a stand-in.
Entries lie in the order of first play. An analyst who played a key just after the target's could have the target's page
cached, and a played key then skipped a read of the disk. I had taken that for one read that the deadline hides. But it adds up
over a request, and `bench/run timing --bare` told the two kinds apart nearly every time.

| Scratch files evicted | Before: ms, played / unplayed | Played slower | After | Played slower, three runs |
|---|---|---|---|---|
| One key | 0.46 / 0.40 | 0.619 | 0.44 / 0.44 | 0.486, 0.504, 0.497 |
| After its neighbour | 0.15 / 0.29 | 0.244 | 0.33 / 0.33 | 0.470, 0.504, 0.485 |
| 100 keys after their neighbours | 1.06 / 8.06 | 0.005 | 10.81 / 10.75 | 0.512, 0.489, 0.503 |

Each chance is ± 0.075. Only the last option was built.

| Option | Verdict |
|---|---|
| Place the entries themselves by hash | Each new key dirties a random page, and a minute's run needs them by ordinal. |
| Keep all fingerprints in memory | 24 bytes a key and not 16, so a node refuses events at a quarter fewer keys. |
| Read a cold page too, as the runs do | Evens out the number of reads, but the pages still follow the order of play. |
| Direct I/O | Every key of every look-up waits for the disk, and a page that was just written waits longer. |
| **A second file for look-ups, placed by hash** (`SpilledIds`, `IdFile`) | Kept |

Counting still uses the entries, and look-ups never read one that may be paged out. A key's tag picks a 4 KiB bucket of
fingerprints and ordinals, which every look-up reads whole and checks against a sum in memory. The file is never changed. Newer
fingerprints wait in memory, and when they are a quarter as many as the file's, it is made anew from the entries. So a key is
written five times on average. Sizes follow a fixed ladder, which differs by shard so that shards do not pause together. The
first version climbed that ladder at a restart too, which took 14.5 s against 7.0; now only the last file is made.

These are pairs run side by side, one core each, at a load average near 30. The spilled runs are the 19 million keys above, with
the shares of a 1 GiB machine but no cgroup, so the history stayed cached. In the last pair a thread evicted all scratch files
every 10 s. Every sampled count was right.

| Before / after | CPU ns a row, counting | Bytes a key, with files | Look-up p99, ms | 100,000 keys, s | Worst minute's end, s | Restart, s |
|---|---|---|---|---|---|---|
| Not spilled, median of three | 168 / 159 | 32.4 / 32.4 | 3.5 / 3.0 | 1.2 / 0.9 | 0.6 / 0.7 | 3.2 / 3.1 |
| Spilled | 159 / 175, and 146 / 139 | 34.4 / 44.3 | 4.6 / 4.2 | 1.0 / 1.5 | 0.8 / 0.6 | 9.9 / 12.2 |
| Spilled and evicted | 218 / 225 | 34.4 / 44.3 | 3.2 / 3.8 | 5.5 / 4.7 | 2.6 / 3.9 | 8.3 / 11.4 |

By calculation a spilled key takes 1.6 bytes more memory, so a node refuses events at 6% fewer keys.

## Damage must never look like absence

An absent key's answer is bare noise, which gives away the count. Checksums verified at start-up are not enough, since a
mapped page can be read from the disk again at any time.

- Each 256-byte block of a table has a checksum and names the range of ids that it covers. One verified block proves that
  an id is there or is not, so the index needs no checksum.
- An entry may have been in the scratch file. Its tag is masked by a hash of the rest, and must match the slot's. At a minute's end
  the changed entries must add up to what the rows said. A candidate's bytes are hashed again before each use.

A test flips a bit in every byte of a log and of an archive, and demands the same answer or a refusal. It found that a
damaged key length escaped as a bounds error, which would not have started a repair.

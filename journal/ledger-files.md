# A ledger's files

**The problem.** Two copies held every listener in memory, a snapshot wrote all of it, and a restart replayed a long log. Merging ids into their archive and looking them up took a quarter of all processor time with heavy
listeners. A copy without a leader could erase only by judging its whole log ([N14](bugs/N14.md)). Once only the leader judges, the other copies need a store that takes committed effects cheaply, and from which
any of them can open a slot in a fraction of a second.

The package `ledger.files` says what the files are. This entry says why. Its benchmark is now part of `judging-once`, and [store-speed.md](store-speed.md) has the later rule for checkpoints.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does an effect name its listener? | By hash and tag. Slots are then each copy's own business, halving is not logged, and a split is a filter by range. | By slot and number, 8 bytes less. Every copy would have to renumber at the same entry. |
| What is the mutable root? | Raft's snapshot directory, with a manifest and hard links. The store's folder is scratch. Links count the references, and moves and splits use the existing copier. | A manifest of the store's own, which was the first design. It needed a second commit point, and a collector that knew which manifests Raft still held. |
| Who makes a checkpoint, and from what? | Every copy, from committed files. No file reflects uncommitted work, and all three audit the charges. | The leader writes its open slot. That saves one replay in three, but its memory is ahead of the log. |
| How are ids stored? | Grouped by listener, unsorted, 10 bytes each. A merge is one copy for each listener, and a sparse index gives one read for each file. | Sorted ids, which were the old archive's cost. Ids mixed with the listener's hash and no groups, where one listener could change another's verdict. 8 bytes with a shorter fingerprint, which by arithmetic gives a false duplicate on one Tidewell day in a hundred. |
| Which cipher? | AES-128 in counter mode, over blocks of 4 KiB that end in a CRC32C. Any block can be read alone, and a misplaced block or a wrong key fails the checksum. | GCM. The key lies on the same disk, so authentication would add nothing. Not measured. |
| How does erasure reach a sealed snapshot? | The key is overwritten in place, under all its links. Its file ends in its own CRC32C, so the seal still holds. | Deleting, which leaves the key in a free block and makes the snapshot look damaged. |
| How does it reach the log? | The log encrypts the effects under a key of that copy and day. Afterwards they read as zeros, so an entry keeps its layout. A lost key is damage, never an erasure. | One key for the shard, which would have to be on a majority before its first entry, and outside the log. |
| When is a checkpoint due? | When the day's tails together pass half its images, for the slot with the longest tail. That needs no clock, and spreads checkpoints out. | A limit for each slot. Slots grow alike, so all would fall due together. |

## Measurements

`bench/run ledger-files` plays a shard's whole day on one thread, and counts the kernel's time too. The machine was a shared 2.1 GHz Xeon VM at a load of 40 to 270 on 32 cores, with a virtual disk that its host may cache.
So **trust the bytes and reads, which are exact, and compare times only within one table**. Each figure is one run.

| 59,909 `tidewell` listeners, 150 million events, a snapshot every 6 minutes | Measured |
|---|---|
| Every copy, ns an event | 411: appending 22, upkeep 371, snapshots 17 |
| A leader pays besides | 168 for look-ups, and 16 to reopen slots after checkpoints |
| Bytes written for an event, in one copy, without the log | 72 |
| Most disk for a listener, in one copy, with the last snapshot's files | 27.7 KB |
| Most memory for a listener in open slots | 6.9 KB |
| Reads for 100 new events | 0.12 |
| A resent id of any hour, at midnight | 1.5 reads and 115 µs |
| Opening 2.08 GB of slots at midnight, in a new JVM on one core | 13.7 s, the first shard after 5.3 s. The process had the core for 11.7 of its 14.7 s, and read 2.4 GB. |

The first version took 621 ns and wrote 104 bytes, with a snapshot every 2 minutes. It opened 2.3 GB in 10.3 s on a core that it had to itself. In a profile of that, a fifth went to the compilers,
a fifth to the kernel's clearing of pages, a quarter to replaying, and about an eighth to reading, decrypting and checking.

With 402,087 ordinary listeners of 50 events, and tails up to a third of the images, a copy took 769 ns an event and 1.2 KB of disk for a listener.

**Tidewell's disks, by arithmetic.** 200 disks of 32 GiB are 6.9 TB. Three copies of 40 million listeners take 3.3 TB. By [the sizing rules](../docs/reference/nodes.md#sizing), the open day's counters take 1.2 TB, 30 retained days
0.9 TB, and each node's 4 GiB for logs and reserve 0.9 TB. That is 6.2 TB. It fits, but not with a zone's copies rebuilt on the other nodes.

### What each change gained

9,815 `tidewell` listeners and 25 million events. The five ran side by side, and each differs from the first in one thing. Times are ns an event.

| Variant | Upkeep | Look-ups | Bytes written | Reads for 100 events | Disk a listener |
|---|---|---|---|---|---|
| Tails up to a quarter of the images | 475 | 217 | 111 | 0.18 | 29.5 KB |
| Tails up to half: **chosen** | 360 | 212 | 81 | 0.15 | 30.9 KB |
| A filter is refilled as soon as it is full, and at most doubles | 529 | 256 | 112 | 0.20 | 30.1 KB |
| No filters for pending effects | 457 | 255 | 111 | 0.18 | 29.5 KB |
| Id files merge at a ratio of 1, not 2.5 | 445 | 290 | 101 | 0.29 | 27.4 KB |

The fourth has the first's upkeep, so 4% is noise. The last saves three copies about what it costs the leader, and was not taken since it also adds reads that verdicts wait for.

Longer tails would save more, but opening is bound by the disk: with tails of half the images, 2 GB of slots are 3 GB to read, or 7.5 s at 400 MB/s.

Refilling a filter in batches, whose cache lines are fetched together, came in with a faster replay in the slots. Side by side, the two took upkeep from 375 to 306 ns. The table of the whole day is from before them.

These came in together and were not timed apart: reusing ciphers, one voucher for a day's files in a snapshot, not syncing those again, and scrubbing them past the page cache.

**Wrong guesses.** The cipher and the checksums were expected to be the main cost, and are about 7% of upkeep. Refilling the id filters was expected to be small, and was 27%: each id was a cache miss that overlapped with no other, and
late in the day a filter was refilled for a few percent more room. Page faults in fresh slots are another 13%.

## Checks

| Test | Shows |
|---|---|
| `ShardFilesTest` | Ids and later verdicts equal those of a slot that replayed everything in memory: after halvings, splits off a slot's edge, copies, late snapshots, and with all threads at once. |
| `DamagedFilesTest` | Seven kinds of harm to each file give an error or the right answer. |
| `DiskFaultsTest` | A power cut or a kill within every sync, a full disk at every write, failed syncs and failed reads, on the simulated disk. It fails if the sync of a file, or of a destroyed key, is taken out. |
| `ErasureTest`, `EncryptedLogTest` | No file shows a listener, no link keeps the key, and a lost key is mended from the other copies. |

## What is left

- A follower's time is mostly the slot's replaying and repacking, not the files'.
- Under small caps, tails of twice the images would take about a tenth off the slots' time, and make opening slower.
- The slowest checkpoint takes most of a second, when it merges a slot's largest id file. Runs of other shards wait behind it.
- A resent id of some hours ago costs a read and a scan of its listener's ids. Sorting the oldest file would save the scan.
- **Damage can stay hidden after a start.** A start checks only the sizes of a snapshot's files, and the copy counts as sound until the scrub or a read meets the damage. In one simulated run the other two copies were lost 7 s
  later, and `declare-lost` had no sound survivor. The ledger that judges twice reads its snapshot through, and would have been mended first. The copy should do so in the background, and show as starting until then. No test pins this yet.

# A slot in memory

This is the first version, whose benchmark is now part of `judging-once`. [store-speed.md](store-speed.md) has the later changes to its lists, indexes and filter, and [listener-tables.md](listener-tables.md) the layout that replaced it.

## The problem

A ledger that judges once needs a store with three uses. The leader searches it for each event. Every copy replays effects into it at each checkpoint, and must
find a leader's mistakes. And it must open from a file in one read. Tidewell's 40 million listeners must fit 200 machines, or 400 with rollups by `track`, `track,type` and
`track,region,type`. If a machine of 4 GiB leaves 2.2 GB for listeners, and two zones of three must hold them all, that is **7.3 KB a listener, and 14.7 KB**.
[cap-state.md](cap-state.md) says what is kept and why that is private. This entry has the layout, in `server.ledger.slot`.

## The layout

    header | id filter | lists | heads | index of listeners | index of recent plays | recent plays

- **Lists never change.** New plays are appended to one log for the whole slot, at 12 bytes each. Repacking merges them into new lists in a new region. So there is no allocator and there are no holes.
- **Replay searches no list.** It sets the filter's bits, finds the head, stores the cap state and appends the play. The index of recent plays is built only in a slot that judges.
- **The audit rides on the merge,** which meets each play's predecessors anyway.
- **A light listener's list is exact,** at 8 bytes a play. A heavy one's has 16-bit words: 12 bits of gap between sorted fingerprints, and 4 for the time and for one play or two.
- **Equal lists are stored once** (below).
- **Ids are only in the filter,** at 13 bits each, or 20 under small caps. Files hold the ids themselves.

## Results

`bench/run slots --events 40000000` plays a generated day on one thread, with each batch also going through the ledger of 3.0.0. A checkpoint comes when a slot's new effects
have half its bytes. The machine was a 32-core AMD EPYC virtual machine at a load of 60 to 170, so **trust the ratios, not the nanoseconds**. Memory stands in for files, and the filters are
sized for the day's end from the start. So the figures leave out disks, refilling filters, and reading the files for suspects. Ranges are of three runs.

| Listeners and caps | Most bytes a listener | 3.0.0's two copies | Machines | Refused by fingerprints |
|---|---|---|---|---|
| One event each | 77 | 277 | | None |
| `realistic`, 50 events each, a first day's caps | 534 | 1,704 | | None |
| `tidewell`, 8,700 paced points, spaced | 5,833 | 13,383 | 159 | 0.016% |
| 8,000 fixed points, 8 a key | 6,523 | 15,224 | 178 | 0.025% |
| 4,000 points, one a key | 5,968 | 11,541 | 163 | 0.031% |
| **16,000 paced points, exact charges, 100 a key** | **7,148** | | **195** | 0.003% |
| 8,700 points with the three rollups | 11,690 | 34,066 | 319 | 0.007% |
| **16,000 points, exact charges, with the three rollups** | **13,817** | | **377** | 0.004% |

The heavy rows have 15,944 listeners, and an eighth of them were also judged by whole keys. Machines are by the arithmetic above, not by `plan`. The margin is only 3 to 6%, and a filter that is sized
too large, a checkpoint's scratch slots or a warm follower would use it up. 0.05 to 0.06% of heavy listeners' new ids passed the filter, and 0.004% of light ones'.

| CPU ns for each offered event | Screening ids | Judging | Reading an image | Replay | Repack and audit | Three copies | 3.0.0's two | Ratio |
|---|---|---|---|---|---|---|---|---|
| One event each | 92-102 | 340-386 | 29-47 | 174-202 | 180-216 | 1,608-1,928 | 996-1,178 | **1.56-1.65** |
| `realistic` | 121-135 | 499-536 | 21-24 | 66-69 | 74-78 | 1,135-1,192 | 932-1,018 | **1.17-1.22** |
| `tidewell`, 8,700 points | 96-113 | 512-540 | 10-14 | 39-42 | 66-76 | 975-1,048 | 1,887-2,024 | **0.52-0.53** |
| The same with rollups | 99 | 1,485 | 29 | 70 | 292 | 2,786 | 4,009 | 0.69 |

"Three copies" is one leader and three checkpoints. **These ratios flatter the slots**: 3.0.0's time includes parsing, hashing keys and making rows, and theirs does not.
So the aims for the whole ledger, 0.5 with heavy listeners and 1 with light ones, are **not met**. The slowest batch of 5,000 events took 10 to 100 ms. Fresh pages are the likely cause, but that was not traced.

## The roofline

| Measured on that machine | |
|---|---|
| A cache line in a tight loop, overlapped; alone | 17; 260 ns |
| The same where other work runs between batches, as in screening | About 70 ns, probably because the page tables miss the cache too |
| Copying; a page that the host has to provide | 0.06; 3.4 ns a byte |

A heavy listener's event needs 7 lines: the filter, the index, the head, the recent plays' index, the list's block starts, and two of the block. A repeat adds one. That is 120 to 490 ns, by which price holds,
and about 60 more for the cap rule. Screening and judging take 620 to 650. The profile agrees: the loops that only fetch are the largest item. Going further needs fewer lines, not fewer instructions.
A checkpoint needs three lines for each effect, in a slot that has just been read, and rewrites about 12 words.

## What each change gained

These are single runs of 15 to 30 million events under changing load. The ratio to 3.0.0 in the same run is the better guide.

| Change | Before, after |
|---|---|
| Replay in blocks, with its lines fetched in two rounds | Light 140 to 66 ns, heavy 77 to 38 |
| Fetching the recent play and the exact list's neighbours, and growing indexes in blocks | Light judging 607 to 523 ns. Heavy did not move. |
| Finding a block's word without branches | Nothing. The time was a cache miss for the list's reference minute. |
| Moving that minute into the head | A third off that search |
| Searching on when the guess of a listener fails, and fetching more of an exact list | Light judging from 0.48 to 0.46 of 3.0.0's time. A failed guess had cost three lone misses. |
| Sizing the recent plays' index from the last checkpoint | Light judging 512 to 474 ns, within the noise |
| Huge pages for a whole region | Light judging 474 to 421 ns, for about 1 MB a slot. Only a large slot's last page is now taken whole. |
| Blocks of 64 events, or 32, for 256 | 433 and 629 ns for 446. Not changed. |
| **Sharing equal lists** | With rollups, 20.5 to 13.7 KB a listener |

A longer tail saves checkpoints and costs memory (`--tail`, one run of 20 million events each). It helps light listeners, and not heavy ones, whose judging slows as the recent plays grow.

| Tail, as a share of the image | Light: ratio; bytes | Heavy: ratio; bytes |
|---|---|---|
| 0.25 | 1.26; 505 | 0.58; 5,615 |
| 0.5, from the tables above | 1.17-1.22; 534 | 0.52-0.53; 5,833 |
| 2 | 1.06; 631 | 0.54; 8,177 |

## Rollups

Four lists a listener missed the budget by 40%. By arithmetic on the words, shorter fingerprints and bit-level codes would have left 14 to 16 KB, with a slower merge.

But a listener seldom changes region, so the list for `track,region` is the list for `track` under other fingerprints. `FieldHasher` makes a key's hash the sum of its fields' hashes, and a slot subtracts the
hash of the listener's first key. A field that has not changed then drops out, and both lists have the same bytes. Repacking compares them and keeps one. No verdict depends on it, and no field is special.
The generator's listeners never travel. One who does, or whose rollup refuses what the main key counts, pays for two lists for the rest of the day.

## Options that were weighed and not built

| Option | Why not |
|---|---|
| The prototype's heads of 256 bytes, each with a buffer that merges when it is full | A light listener would take 256 bytes and more, and lists would need free lists. Replay would rewrite a list every 48 plays. |
| Rice codes | About 15 bits a key for 22. Decoding was estimated at three times the merge's cost, on every copy. |
| One list for all rollups, with 8 check bits for each | Keys that differ only outside the shared field would collide once in 255. That is ruinous if the shared field is the region. |
| Naming listeners by number in effects | 8 bytes less, but every copy would have to cut its slots alike |

## Still to try

- **Light listeners pay for the design.** Each effect goes through three checkpoints, and its id through a filter. 3.0.0 keeps ids and keys in the listener's own record. A longer tail is the cheapest remedy.
- Heads in the index itself would save a line in seven.
- Regions are mapped afresh for each checkpoint. Page faults were about an eighth of a follower's upkeep, which a small pool would save.
- Rollups that share a list are still searched, logged and merged four times.

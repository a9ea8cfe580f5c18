# Judging in passes

## The problem

With [flat slots](bounded-state.md) a ledger copy still took as long for an event as release 1.0.0, and a third more memory for light
listeners. The aim was 0.62 of the release's time at 8 and 30 events a listener, and 0.25 at 3,000. **It is missed**;
[the results](results-of-4.0.0.md#a-listeners-state) have the figures.

## How it was measured

Two processes on cores of their own still differed by 25% for the same code, and the release took from 180 to 470 ns within an hour. So variants
were loaded into one JVM and given each entry in turn, which shows 2%. JVM options cannot be compared so: those processes shared
one pair of cores. A core of this virtual machine runs at 2.85 GHz, and compiled loops reach about 7 instructions a nanosecond.

## Where the time goes

A prototype without tallies, growth, rollups or pacing took 190 ns beside the slots' 415, on listeners of 50 and 30 events. This is a profile
of the short sessions of `bench/run peer`, after the passes and before the short cut, with each pass compiled apart.

| ns an event | | The prototype has |
|---|---|---|
| Waiting for the index, records and chunks | 45 | More lines, in fewer rounds |
| Rows: summing, tallies, sorting into slices | 46 | Rows of 13 bytes, with no text to copy or compare |
| Finding listeners: addresses, guesses, second tries | 27 | One region, with no pages or slots |
| Entering listeners, growing the index, cutting slots | 23 | Tables of their final size |
| Caps | 18 | One addition and two comparisons |
| Appending | 16 | About the same |
| Searching lists | 16 | About the same |
| Reading the batch | 14 | Fields at fixed places |
| Times, duplicates, runs and verdicts | 11 | |
| Hashing keys | 9 | The same |
| Fresh pages, which the host supplies at 0.1 to 4 ns a byte | 2 to 110 | Pages taken before the clock starts |

No part is over a fifth. The wrong guess was that short loops without branches would take a third of the time. They gave 15 to 20%,
because each pass loads and stores its columns again, with a bounds check for each.

## The design

A block of 256 events is looked up at once, and then decided and stored in *runs*. A run ends before an event whose listener has come
earlier in the block, or that counts in a later minute. That event is looked up again. So the verdicts are those of judging one by one,
and a false alarm only costs time. Sorting a block into waves of different listeners would have been quicker for bots, but changes the order of rows.

| Change | Gain by itself |
|---|---|
| **Passes, with records of 128 bytes** | 20% at 8 events and in sessions, and nothing at 30, where the list has one more link. Bytes an event: 27.7 to 24.1 at 8, and 34.6 to 28.4 in sessions. |
| **One array of pages for all slots; summed rows fetched ahead; short copies by words** | About 10 ns in the profile, and within the noise of whole runs |
| **A short cut for a key's first play** | 4 to 6%. It repeats a part of the cap rule, so `FirstPlayTest` compares the two. |
| **Unpacked listeners in passes, and their keys' table asked only if the filter is full** | 12% for `tidewell`, nothing at 3,000 |
| **A leader checks all of an event's values at once** | 36 to 27 ns |
| Reading the batch in two loops | **Lost** 1 to 3% |
| `Unsafe` in place of a memory segment | Nothing, and a seventh less compiling |
| A table of bare numbers for a snapshot's pages | Nothing. An event costs 245 ns more while an image is written, which is under 2% of the time. |

Pacing costs about 8% on `realistic` listeners. `tidewell` under the default caps is the worst case, at 1.3 times the release (1.5 before): its lists
are long, nearly every event is refused, and each still walks some seven chunks at 30 ns each. Such a day makes almost no rows, so the node's whole cost is low.

Lists that move as they grow, as the release's did, are still smaller: 22 bytes an event in sessions. A list that stays in place wastes half its last piece.

Taking turns in one JVM on a busy machine, the whole came to 0.80, 0.82 and 0.69 of the release at 8, 30 and 3,000 events, and 0.79 in
sessions. The slots had taken 1.06, 1.05, 0.76 and 1.09.

## Heavy listeners' memory

| Change | `tidewell` at its peak, bytes a listener | Events counted |
|---|---|---|
| Before | 4,000 | 54.8% |
| **Six entries in a line, not five, at a load of 0.8** | 3,550 | The same |
| Filters for spaced repeats at 0.8 of the size | 380 less | 54.6% |
| At 0.65 | 770 less | 54.4% |
| At 0.8, holding seven plays of a key and not four | As at 0.8 | 54.4% |

A line's sixth place comes from the owner's number. Its high bits are added to the line's number, so the entry stores only eight. Filters
are at **0.85**: at 0.82 a listener who spends all points in ten hours loses more than the 6% that the manual allows.

## Pauses

All slots grow alike. So their indexes doubled, their tables were rebuilt and they were halved within the same second or two, which
is the likely cause of the slow acknowledgements in longer runs. Each slot now has limits of its own. With that, and with storing copies, three
minutes of `bench/run peer` had an ack p99 of 0.58 s and 25 GB, in one run, where they had had 1.4 to 4.1 s and 41 GB. A run of one minute on the same
machine still fell 3 s behind, without using more CPU. That wait is untraced.

## The order of rows is a stored format

A busy shard cuts its chunks by size, and counters hold the chunks' digests. After an upgrade, a ledger replays the old log. Going from blocks of
128 events to 256 had changed the order of rows, so above some 13,000 events a second a shard would have made other chunks. The stored
logs of the tests were too small to show it. `ReleasedChunksTest` now holds the release's answer for a busy shard.

## The JVM

Six clusters of three nodes ran side by side on a quiet 32-core machine, each with `bench/run peer --cases hushcount --rate 300k`. The figures are
the nodes' cores in the measured minute. A tenth of a core is 67 ns an event at the full rate.

| Options | Three runs |
|---|---|
| As before | 1.34, –, 1.41 |
| **`InlineSmallCode=500`** | 1.25, 1.23, 1.25 |
| **And the quick compiler's usual thresholds** | 1.15, 1.09, 1.40 |
| And a quarter of those | 1.10 |
| The usual ones, and the optimizing compiler's 7 to 10 times as high | 1.08, 1.15, 1.30 |
| The usual ones, and `InlineSmallCode=250`; `FreqInlineSize=120` with `MaxInlineLevel=9`; two compiler threads | 1.13; 1.10; 1.12 |

The third run's end of a minute cost twice as much as the others', and unevenly. On a busy machine the first change gave 1.83 to 1.52.
[Earlier trials](cold-start.md) found that less inlining slowed the ledger by 18%, but its loops were then spread over many small methods.
Now warm ledgers and counters are no slower with it. `FreqInlineSize=60` does slow the ledger, by a fifth.

The raised thresholds had saved some compiling at a start. But code that runs once an entry then needed 40 s to leave the interpreter, which
took 6% of the whole.

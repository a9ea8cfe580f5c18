# A table for each listener, and checkpoints that merge

**The targets for processor time are still missed.** [The results](results-of-4.0.0.md#a-listeners-state) have today's figures. This entry follows [store-speed.md](store-speed.md), and replaces the layout of [slots.md](slots.md).

## The problem

Three copies took 0.82 of 3.0.0's processor time with heavy listeners and 2.1 times as much with light ones, where the aims are 0.5 and 1. Under `examples/tidewell.toml` a leader took five times as long as
without rollups, 36 KB a listener, and 168 bytes of log an event. Profiles showed why:

- A checkpoint opened a slot, replayed into it by hash, and sorted the plays and the ids by listener afterwards. Clearing fresh pages was a fifth of its time.
- A label's key has up to 300 plays. They were kept one by one at 8 bytes, and all read for each event.
- Every effect had 16 bytes for every rollup, whether the event touched it or not.
- 27% of events miss the cache of the catalogue's credits, at 4.4 µs each.

## The design

| Part | Before | Now |
|---|---|---|
| Plays since the checkpoint | One log and one index for the slot | A hash table for each listener. A light listener has nothing else, so an event takes one search and not two. |
| Image | The slot's memory | Records in the order of the listeners' hashes. Opening builds the index. |
| Checkpoint | Open, replay, repack | Sort the effects by listener and merge them with the image, in memory that is kept for the next checkpoint |
| Effect | All rollups | Only the rollups that changed |
| A daily rollup's list | Every play with its minute | A count for each key, in two bytes |

## What each change gained

Times are from `bench/run judging-once`, in nanoseconds for each offered event and one copy. The machine was a 32-core AMD EPYC at a load of 85 to 400. A pair is from single runs side by side, unless
it says *profile*: those compare one method in two runs at different times. Differences under 5% are noise.

| Change | Before, after |
|---|---|
| A table for each listener | Judging: light 682 to 580, heavy 659 to 615, heavy with exact charges 846 to 721. **Replaying on a warm follower: light 137 to 251, heavy 104 to 199.** |
| Checkpoints that merge, in kept memory. It came with the row above, but is another phase. | Upkeep: light 198 to 116, heavy 218 to 189 |
| With Tidewell's example: both of those, counts for daily rollups and shorter effects, all together | 36,300 to 13,700 bytes a listener. Logged 168 to 125 bytes an event, and written to files 274 to 159. |
| Huge pages for what a slot grows by | Light judging 601 to 545. Heavy 721 to 693, but 4% more memory at the peak, so only in the day's first hours. |
| Filters of rollups run once an event; no hash of a rollup's key on the leader | 341 to 150; 89 to nothing (profile) |
| Rows hashed in groups of one length; fields hashed as four words | 60 to 44; 60 to 43 (profile, with rollups) |

Not timed alone: smaller checked blocks in the catalogue, and asking only once whether a folder takes direct writes, which had been 7 ns in a profile.

**Opening got slower.** For 2.1 GB of heavy listeners at midnight it takes 5.3 s of processor time for 3.3 (profile), all of it in the tails.

## Measured, and not in the product yet

| Change | Before, after |
|---|---|
| Replaying by listener | A day's last tails open in 2.9 s for 3.5 (profile). The layout before took 2.0. |
| Warm followers replay 8,192 effects of a slot at a time, not 2,048 | Heavy 225 to 179. |
| Tails of 0.12 of the images at midnight, not 0.2 | 6,689 to 6,444 bytes a listener, and two fifths less to replay. But 92 bytes written an event for 82. |
| Looking a block's tracks up in the catalogue together, from landmarks in its index | Judging 3,232 to 2,990 |
| A look-up of a resent id reads one stretch of 64 effects, and not its slot's whole section of a run | Under 10 KB in a test, for over 100 KB. On real nodes with one event in 200 resent, look-ups read more than checkpoints. |

## The roofline, a third time

A small program gave these prices for random cache lines in 256 MB: **8 to 14 ns each in a loop that only loads, and 30 to 40 ns if the loop also hashes.** Small pages add half. A neighbouring line costs
nearly as much as any other. A light listener's event needs about 6 lines and a heavy one's 8, so memory alone is 70 to 110 ns of judging. A fresh page costs 0.5 ns a byte, and up to 2 if the host must provide it.

The estimate for this design was 430 ns of judging and 210 for a follower with light listeners. It took 580 and 310. What is left is spread thin: in a follower, no method has more than 20 ns.

## What failed

| Try | Result |
|---|---|
| Loading each line in the loop that works out its address, so that the two overlap | Light judging 837 ns for 580, in two runs at different times. The processor then waits for 6 lines at once, and not 25. |
| Tables that grow fourfold up to 64 cells | 545 ns for 554, and 9% more memory |
| Protecting popular tracks in the cache of credits | 26.7% misses for 27.2% |
| Tails twice as long | 2% less time over three copies and a fifth fewer bytes written, but 12% more memory and slower opening |
| Fetching a short stretch by a sum that is compared with a constant | The JIT appears to prove that 16 bytes cannot reach the constant, and drops the loads. |

## Weighed and not built

| Design | Why not |
|---|---|
| The log as the only file of effects | A checkpoint needs one slot's effects, and would read all of the shard's. Runs are a sixth of a follower's time. |
| Followers that copy the leader's images | Every copy must work out the charges itself, and the merge is that audit. |
| Rows derived from effects | An effect holds a key's hash, and a row needs its text. |
| Warm followers that hold only images | It would spare their replay, but a takeover would then wait for all tails. |

## Earlier times

These are nanoseconds an event in two runs of fc261c4b, side by side with the ledger of 3.0.0, on a machine that ran only benchmarks. A *warm* follower keeps its listeners in memory.

| Listeners | Leader | Follower: cold; warm | 3.0.0, both judges | Ratio: cold; warm | Aim |
|---|---|---|---|---|---|
| `tidewell` | 1,214 to 1,228 | 359 to 362; 468 | 2,352 to 2,394 | **0.82**; 0.91 | 0.5 |
| `realistic` | 1,273 to 1,277 | 458 to 462; 584 to 586 | 1,044 to 1,069 | **2.1**; 2.3 | 1 |

This entry's slots were timed only beside that ledger, in single runs on a busy machine. Times are for three copies with cold followers, and the last column is scaled from the table above.

| Listeners | These; that ledger | One warm follower: these; that ledger | Ratio to 3.0.0 |
|---|---|---|---|
| `tidewell` | 1,601; 1,721 | 469; 399 | **About 0.76** |
| `tidewell`, exact charges | 1,827; 2,008 | 536; 442 | |
| `realistic` | 1,661; 1,928 | 561; 500 | **About 1.8** |
| Under `examples/tidewell.toml`'s rollups, one run after the other | 6,390; 10,245 | 1,506; 1,540 | |

## Still to try

- **Warm followers and opening pay for the leader's gain.** Cells of four bytes for heavy listeners would halve their tables.
- Light listeners take a fifth more memory than before, and 37% more with three rollups, since tables have empty cells and cannot be shared.
- The catalogue is still a quarter of judging under Tidewell's example. A table for the day, of each track's numbered artist, album and label, would need two cache lines and no cache.
- False alarms of the id filter cost a heavy leader 100 ns, nearly all of it in the kernel.

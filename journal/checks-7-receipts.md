# Receipts, clocks, short memory and the upgrade, tested again

A model that had not written the code tested 52fe399e7 (L3500 and the first recorded run: 45a296caa) on four shared cores. Each case that held ran once. Later commits, the fix of L3500 among them, were not run.

**Finds.** [L3500](L3500.md): L28 comes back if the right clock's node starts 8 s late. [L3501](L3501.md): a receipt is never heard if its token is newer than the images.

## What held
- **Recorded runs were exact.** A split, power cuts and midnight (1.3 million events). The upgrade from 6.0.0, back, up, `finalize` and a power cut, with the new client (1.1 million). Nodes with up to 2.7 times the listeners that they had open, with splits and a power cut (2.4 million). A slow disk and a kill, with 6.0.0's client (0.35 million).
- **No receipt halted a sound cluster:** not in those runs, nor after `declare-dead`, `declare-lost`, an emptied disk, `declare-moved`, `abandon-day`, a restore after a total loss, or the live cluster's return after it. The counts were exact.
- **Images of all disks halted it** before any second release: with an idle Java client, also after 20 s of dropped packets, and with a busy Python client.
- One clock that started 10 minutes slow held events back, until `admin clock` freed them. The budget named the days of `begin` and `declare-moved`.
- A broken restore left expired days at 410, also through a restart, and the next one brought all back (O3047). Streams, stalled readers and 40 hang-ups kept no download waiting for long.

## Leads
- With one follower of three that syncs in 0.9 s, intake fell to about a third of 6,000 a second, though it was only 4 MB behind. Batches waited 32 s at the median and up to 118 s, and `status` gave 503 three times running. There was no control.
- On nodes of 800 MiB that were all short, one held all three leads for over 10 s. That run later stalled when the whole machine ran out of memory, and was not judged.
- After a broken restore of an expired day, `admin backup` fails on that day, which readers cannot see, while `status --wait` passes.
- By reading: before the right clock's node starts, `Horizon` still takes two wrong clocks' time, also after L3500's fix. They may erase the open day early.

**Not run:** cells, drains, images of only two disks, a wrong `declare-moved`, L3301, O3078, O3092, A57, O3340, H540, H3253, slow links, and the old client in the mixed cluster.

## (a) Changed tests
- **Weaker:** `SlotMemoryTest.theExcerptsThat…WithinTheBudget` now asks only for a positive allowance. A pass takes up to 48 MiB, and the least allowance is 4, so it does not check what its name says.
- **Narrower:** `oldImagesOfTwoWholeDisksLoseNothing` has no successor with only most disks put back. The new tests put back all, or a lone node. Of five expected failures for L16, A54 and A65, one is left. The two in `ControllerLeaderTest` now call the halt themselves. So no test shows what is still open without a producer: totals that shrink, and a wrong `declare-moved`.
- `CapPlannerTest` takes its bounds from the code under test, but `MemorySharesTest` pins those. `HeapSharesTest` leaves the caches out, which `LruCacheTest` justifies. Both are fair.
- `ClockLeapTest.oneSlowClock…` gives up a case on purpose. The cost is recorded and has new tests. L28's test starts all nodes at once, and so missed L3500.
- **As strict or stricter:** the simulation (its two exceptions hold only in the new disasters), and `SlowFollowersTest`, `PaceTest`, `SoundnessTest`, `ShuffleTest`, `ClosedDayTest`, `OneBudgetTest`, `AdmissionTest`, `HeadStartTest` and `InheritancesTest`. The deleted level-5 cases served only a rolling upgrade that is gone.

## (b) H37, and N14
**H37 is accepted for a power cut.** The two histories leave the same bytes, and the second is within the fault model. The argument does not cover H37's other form, where processes crash and the machine stays up. There a note in memory that outlives the process, as in `/run`, could vouch for the disk. Say "no fix is possible" only of the power cut.

**N14 is accepted, as far as erasure goes.** If one disk and an order can recover the day, whoever has both can read it later. Step 2 is a choice, though: the order could carry a key that the operator keeps. That would protect a stolen or discarded disk and keep the recovery. It would not erase anything, since the operator could still read it.

## (c) The script for `abandon-day`
Line 34 only showed that the minute could be read just before the order, and S40 now forbids that read. Dropping it is fair. But the verdict fails only on 410, so a 503 or a wrong count would pass.
`abandon-day-keeps-published-days.py` drops the line, and demands 200 with the count 500. It passes. Its control, and a build that has the bug, were not run.

# T1: fault tests were loosened

## What was put back

| Test | Now | Outcome |
|---|---|---|
| `RESTART_BESIDE_DEAD` | Strikes without its wait of 4 s. | Seed 78 stalled again. The cause was not an old `status`: a hand-over had begun the dead member's 14 s anew, which is [H32](H32.md). With that fix the 200 seeds pass. |
| `RelayedSeedsTest` | Twelve seeds. | They pass. |
| `SoakTest` | Half of the rounds with a dead member also move a live one. | It passes. |
| `DamageTest` | A snapshot also rots while its purge is due and a newcomer catches up. | It passes. |

## Faults that last

`OrdealsTest` simulates six defects, each alone, across midnight, beside a move, before a restart and during one, with three nodes, with four or five, and in cells.
`LastingFaultTest` has a death, a hung disk, a cut link, dropped calls and a stuck newcomer on Ratis, beside a move or a restart. They found [H37](H37.md), [H38](H38.md) and [H39](H39.md).

The first runs also stalled on a restart beside a hung disk. There the model of Raft was wrong: its answer to the gate waited for the disk, and it never called itself stuck. It now answers as the product does.
The restart first came at a random moment, and once met H37. That case now has seeds of its own, and the random moment is back.

**Not done.** The fault checker has no disk that fails writes or reads, no dropped calls and no stuck newcomer, and its cut link lasts only seconds. Its hung disk now lasts until a release has come.

## A node half idle at 100 nodes

Not fixed, and not fixable while a shard's copies lie in one cell and in three zones. The hundredth node gives one zone of a cell k + 1 nodes, which hold
what k hold in the other zones. The bound of 1.25 needs k of 5 or more, so a cell of 16, and at this size a cell splits at 14. The idlest node has 3 copies and the busiest 6, which is no more than with 99 nodes.
`PlannerTest` now holds 99 and 102 nodes to the old bound, and the case of 100 stays as the known bug.

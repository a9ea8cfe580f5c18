# Placing copies and leads

Since [only the leader judges](judging-once.md), a ledger's copy costs disk, and its lead costs memory and about as much processor time again. The controller still planned as if two copies held every listener.

## Decisions

None of these alternatives was measured, except where a figure is given.

| Question | Chosen | Passed over, and why |
|---|---|---|
| What moves when memory is short? | A lead, by reordering the placement, also while a member is down | A copy, which would free nothing |
| When does a shard split? | Also when its listeners take a tenth of a node's memory, up to eight shards a node | Many shards from the start. Two a node [cost 11 to 15% more processor time](storing-copies.md#each-change-by-itself) than one, and light listeners never need them. |
| By whose size? | The shard that implies the least, since hashing makes them alike | Each by its own report. That was tried: a parent still reported both halves, and split again at once. |
| When are a silent zone's copies rebuilt? | After 30 minutes, on disks that will last until midnight | After a minute, like one node's. A zone that was cut off for two minutes had everything rebuilt. Copies that fit in the morning would fill the disks by the evening. |
| How does a folder that 3.0.0 folded open? | By the old election among folds. A peer that was not folded packs its log into its snapshot to take part. | A simpler rule for upgrades, which would have been new consensus code for a rare case |

## Leads that piled up

On nine one-core machines with 100,000 heavy events a second each, and no fault, slow leaders handed over 32 times in five minutes. Three nodes ended up leading two or three shards at full load, four led none, and events waited 73 s.
In a later run one node passed six leads to the next within a second, again and again, and events waited 396 s.

A leader took any follower that had been prompt for 10 s, and a node that leads nothing always is. The node that had been relieved then rested for up to five minutes, whatever its heir suffered. That rule suits one poor machine among good ones, and not a cluster that is busy everywhere.

| Now | Why |
|---|---|
| A node that would still lead less than the asker takes a lead without any rest | A pile undoes itself |
| Otherwise it must expect to stay under 85% of its processors | A poor machine is still relieved, but only by a node with time |
| One lead leaves or arrives in 2 s | A node's load does not show a hand-over that is under way |
| A node that can take no events offers its leads to its peers in turn | They all went to whichever answered first |
| The first rest before a lead returns is 30 s | Most strain came from compiling, in the first minute |

These rules have unit tests and run in the simulation. Their effect on those machines has not been measured here.

## What is left

- **Halves stay on their parent's three nodes,** so a dead node's leads go to only two heirs. Giving each node two first shards with different peers was tried on paper and taken back. It tied all of a cell's nodes together, so that cells could no longer be resized without moving ledgers, and it has the cost above.
- Copies are spread evenly whatever a node's size. Only a full disk or memory moves them.
- A new leader of the controller begins the 30 minutes again.

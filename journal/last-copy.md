# Never the last copy: one writer and one deleter for the store

An hour's testing of 4.0.0 found 18 bugs in backups. Most struck during a recovery, and shared three causes: whoever had the cluster's id could write,
each deleter decided for itself that another copy existed, and a restore took only one copy of a day.

## Who writes

A rehearsed restore has the live cluster's id, keys and settings, and runs the same commands as a real one.

| Option | Verdict |
|---|---|
| A lease: take the folder once its writer has been silent for a while | No. A live cluster is silent too while it cannot reach the store, or has abandoned its day. |
| Derive the writer from the origin, or from a day's secret | No. Two recoveries of one day share an origin, and there is no secret between an abandonment and 23:00. |
| An option that makes a restore read only | No. Whoever forgets it gets the bug. |
| Conditional writes to one object | Not all stores have them. |
| **A random name in the controller's state, and claims with rising generations** | Chosen. No claim is replaced, so a late write undoes nothing. |

A cluster loses its name when it is created again, rolled back or abandoned as a copy, since each may be a second one. It takes an unused folder unasked, and one of 4.0.0
when it finalizes its upgrade, or if that holds a day which it has counted itself. The order to take over names the generation that it replaces, so repeating it takes nothing back.
Below level 5 there is no name, and the label alone decides.

## Who deletes

`Sweeper` needs expiry or a receipt. For a closed day, a receipt means that every byte of every shard was read back. For the open day it rests on the store's check of each
write and on a listing, since reading a growing log each minute would cost many times the backup. A node's uploader still deletes a log's short last piece, once the index names a longer one.

Nodes cannot open the settings in the store, so a successor cannot know the retention of days that it has not restored. Never deleting them would break the promise of expiry.
So each writer notes its retention for each day, in an empty object's name. It goes by its own present setting, and by every other writer's note.

## What a restore takes

The command offers every copy, and the cluster keeps the latest end of which it can have every shard.

For a lost shard (L210), a second, earlier proof in the day's record would have kept the last minutes readable in the other shards. But repair, moves, backups and every
read assume one last release. Cutting the day back changes none of them, and `Savepoints` does the same. It costs those minutes, so it is bounded unless the day is named.

## The test

`LastCopyTest` runs the real rules of the controller and the store over made-up files. It cannot run on 4.0.0, whose classes lack the seams, so the old rules were put back one at a time.

| Old rule | Seeds of 20 that fail |
|---|---|
| Any cluster with the label's id writes (A211) | 20 |
| Days expire by the present cluster's record alone (L211) | 10 |
| A later end is taken only after a rollback (L212) | 20 |
| Sizes prove a copy (L214) | 3 |
| A copy need not have the shards that were given up (L215) | 15 |

The first version missed L212 and L214. It restored only plans that were still in the store, and spread its damage over all days. Eight further seeds also move the store, to a copy that may lack a day.

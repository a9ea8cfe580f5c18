# H44: near the memory limit, a power cut leaves a shard without a leader

Open, with no fix tried and no test. A model that tried to break the fix of [S8](S8.md), and had not written it, showed it on three nodes of 900 MiB with 6 million listeners.

**How it showed.** In about 20 cuts, one certainly and two probably left a shard leaderless with all nodes up. Both deciding copies lacked the memory to load. This is likely a regression of S8's fix, before which a first copy always loaded and could get its node killed.

After a cut that did heal, killing the node of a first copy whose second was still put off did the same, in three runs of three. 2.0.0 does that too.

**Cause, from reading.** `LoadGuard` never gives up a second copy that has finished loading, and `StoringPlanner` cannot unload it while its shard has a storing copy. `LoadGuard` also takes a dead node's copy for the first.

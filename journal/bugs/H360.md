# H360: rollups defeated a slow follower's pace

**Found by** a model that tested the fix of [H140](H140.md), and had not written it.

**How it showed.** With four rollups from the catalogue, a follower on 4 Mbit/s fell 14 MiB behind on each shard although it set the pace. After a kill, events waited 125 to 140 s.

**Cause.** Speed and lag were in the log's bytes, and a batch was charged its own. Once it made four times as much log, the trickle that is always admitted outran the follower.

**Fix.** A batch is charged what recent batches of its size added to the log.

**Seen,** in one run. The lag stayed at 0.5 MiB or less, and the kill cost 3 s.

**Cost.** None beyond H140's.

**Test.** `SlowFollowersTest`, with 8 and 100 bytes of log for each of a batch.

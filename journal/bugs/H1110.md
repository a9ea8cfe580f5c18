# H1110: a follower's checkpoint held up the shards that its node led

**Found by** a model that profiled five uneven nodes under overload.

**How it showed.** A slow node's shard fell from 120,000 events a second to under 30,000 for 20 s. The thread for the files' upkeep had not run for 35 s before that.

**Cause.** A node makes one checkpoint at a time. A follower that is far behind with them makes one on the thread that applies its entries, which can have the lowest
priority. On a full core it then kept the turn for half a minute. The led shard's checkpoints fell behind meanwhile, until it admitted only a trickle.

**Fix.** That thread ranks with the verdicts while it has the turn. The other thread that takes it was raised already whenever a copy is behind.

**Test.** `StarvedUpkeepTest.aCopyThatNoLeaderSlowsDownForBuildsNoEndlessDebt` checks the rank. [overload.md](../overload.md#uneven-nodes) has the runs.

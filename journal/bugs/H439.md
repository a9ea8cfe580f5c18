# H439: beside a very slow link, one kill could stop a shard for good

**Found by** a model that tested the fix of [H140](H140.md), and had not written it.

**How it showed.** A node of three could receive 800 kbit/s. Killing another then cost 26 s, 73 s, and once more than the run's 175 s.

| Cause | How it is known | Fix | Test |
|---|---|---|---|
| The node answered roll calls too late, and was left out of the voters as silent. The kill then needed `declare-dead`. | The logs | A member stays while its log grows. | `SilentVoterTest` |
| A batch that outlasted its 8.4 s was sent again behind its first copy, without end. | The lag stood still for 160 s, with no problem in `status`. | The time-out grows with the last batch's time. | `BatchLimitsTest` |
| A sole follower seemed to lack nothing, since every commit waits for it. So its pace was dropped. | Reading | It is measured against the log's end. | |
| The leader then took itself for the slow one, and offered that node its lead. | The logs | A node that set the pace is asked for no relief for five minutes. | `PlacementReconcilerTest` |

**Seen** afterwards, once, on a busy machine: the shard went on after 38 s. The script allows 25, so **it still fails.**

**What is left.** The follower lacked 1.2 MiB, and shared its 100 KB a second among three ledgers and its counters. Its speed shows only when a batch is answered, which on such a link can take longer than the 20 s that count as a stall.

In 7.0.0 [a stall's time grows with the follower's gaps](H362.md).

**Cost.** A very slow member stays a voter, and so slows its shards for longer.

# A number of counter shards for each day

## The problem

`init` fixed the number at 128, or one for each node. A cluster that began with three nodes could therefore never put counters
on more than 384, and was uneven from about 100 on. Three nodes also paid for 128 files, syncs and reports that they did not need.

## The options

| Option | Verdict |
|---|---|
| 1,024 shards from the start | Each small node would sync 1,024 files a minute, and a chunk's slice would hold 25 rows, a tenth of a batch. |
| Split a shard during the day, as ledgers do | Ordinals, runs and digests are all by shard. A published digest would have to vouch for two halves, or both keep the parent's history. |
| **A number in each day's plan** | Kept. Counters begin empty every day, so nothing is moved or rewritten, and an old day is read by its own publication, which has a digest for each shard. |

The price is that new nodes get further shards only at midnight. Until then they share the day's, whose 144 copies are the least
that a cluster has. With 32 and 36 shards, a planner's test of three nodes that grow to 100 left some without a counter.

The placements stay one list that only grows, and a day uses its first so many. So a shard keeps its directory, its moves and its
repairs, and closed days stay on the shards that counted them. The number never falls: that would leave shards that hold only old
days and weigh as much as the others.

## Where a new shard begins

It needs every ledger's cursor at midnight, which only counters know. The controller could log them, but they are 25 bytes a ledger
in every report of the day's last minute. Instead the new copy asks the holders of an older shard, and sends that shard's published
digest, as a read does. If the day before is lost or expired, it takes a file from another copy of its own shard.

Ledgers learn the number with the day's rules, through their log, so a replay cuts the same slices. A ledger whose logged number
differs from the controller's stops, as it does for other caps.

A cluster that is created again has `init`'s shards only. Restoring a day's plan adds the ones that the day had.

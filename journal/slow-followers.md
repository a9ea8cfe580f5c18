# Slow followers

A shard commits with two copies of three, so the third can fall behind without limit. The next failover then waits for all of that ([H140](bugs/H140.md)).

## Options

Only the last was built. The others were rejected by calculation.

| Option | Why not |
|---|---|
| Count every follower's backlog in the existing throttle | Its limit is 32 MiB, which is over a minute on a link of 4 Mbit/s. Its least rate, 256 KiB a second for each shard, is more than such a link takes. |
| Limit the lag's age | A follower at a tenth of the load needs 18 s for what piled up in 2 s. |
| Only replace the copy | Three nodes have nowhere to put it, and a large copy takes minutes. |
| Slow the shard for any follower that is behind | Every restart would slow it. |
| **Limit the lag to 3 s at the follower's measured speed, once it loses ground; replace it if that lasts** | |

## Details that matter

- One position covers a slow link, disk and processor: the lesser of what the follower has logged, and of what it has applied plus 16 MiB. Followers put off up to 8 MiB on purpose.
- The applied index travels in a field of Ratis's reply that no leader read. A follower of 4.0.0 has its commit index there, so only its log is measured.
- Speed is measured only while the follower is behind. Otherwise the pace would measure itself, and fall without end. A follower that finishes all it was given has its speed doubled.
- The first version charged a batch its own bytes, which rollups defeated ([H360](bugs/H360.md)). One batch may still overdraw the credit, so a very large one can put a follower further behind for a while.
- Batches of entries shrink on a slow link. At 1 MiB each, progress would show only every few seconds, and a batch could outlast its time-out.
- Nothing moves if both followers are behind, and no copy moves to a node that has itself lagged. Under general overload, moves would only add load.

## Runs

One run each, on one busy machine. The node was slow for 110 s, and then another was killed. The wait is that of 100 new listeners' events.

| Nodes | The slow node has | Events a second | Lag of a shard, once paced | Longest wait before; after the kill |
|---|---|---|---|---|
| 4 | 4 Mbit/s | 15,000 | 0.3 to 0.6 MiB, and replaced after 40 s | 0.2; 1.0 s |
| 3 | 4 Mbit/s | 15,000 | 0.2 to 0.7 MiB | 0.8; 2.0 s |
| 3 | A fifth of a core | 60,000 | Mostly under 1 MiB | 0.2; 4.9 s |

These runs were of the first version. A slow disk escaped it ([H362](bugs/H362.md)).

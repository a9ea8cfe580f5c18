# Leads that nobody has followed

From models that tested or fixed 3.0.0. None is shown to be a bug, unless it says so.

## Core
- By reading, a node that was added in a lost history gives no days back.
- `declare-lost` while a minute is agreed and no counter has come as far. `declare-dead` after two of three disk images were put back.
- No test has a voter that forgets during a late vote.
- A slow clock with five nodes, or beside `add-node`.
- Shown once: a restarted replica keeps a floor that only a silent member's log reaches, also after `declare-dead`. The gate fences a silent leader only while it has no floor at all.
- Seen once: `declare-dead` blames "damaged or copied" folders where one of two members is dead, as after growth from one node, and does not name `declare-lost`.
- By reading, `RatisRun.standing` reads the voters without Ratis's lock, and could give the newest log with older voters while a repeated batch is taken.
- Witnesses' adoption while the controller grows; leases through cells' heads.
- A power cut just after a split, while both followers lack the child's first state. A resumed node's stale report may end a counter's move early.
- New counter shards are put on nodes that are silent. With leaders changing, releases once paused for 80 s at midnight, which fits the 60 s until a new leader calls those nodes gone. A stall of 122 s on busy cores was not traced.
- By reading, after a failed sync of a day's log and a restart, `DayLog.recover` trusts pages that are in the cache but not on the disk.
- By reading, a read that gives wrong bytes once ends a day's log early, and the sound rest is then cut off. A kill while it is mapped can leave a short log longer than the one set aside.
- By reading, a candidate's count that comes back out of date ([A60](bugs/A60.md)) is not checked unless its page changed, so a lone node could list the key late.
- By reading, a passing read error at a start rewrites a sound `witness`.
- By reading, a long withheld release can leave more keys than the counters may hold, and a copy that is not caught up does not move for relief.
- By reading, `/readyz` turns 200 after 30 idle seconds although the node's copy of the controller is stopped.
- Folds ([N14](bugs/N14.md)) are not in the simulation, and were not tried with five voters, old disks, large states, or full memory or disks. A stretched failover outlasts their 8.4 s.
- Not run by the last testers of the core: over 12 nodes, overload, a steady clock that freezes, a rollback of all disks.
- `PeerTrust` takes certificates that are not valid yet, and has had no independent review.

## Backups and the operator's tools
- After `abandon-day --no-backup`, `latest` and `/v1/privacy/budget` without `to` give 404. After a total loss the budget was once the plain sum, which is a bound but a loose one.
- `abandon-day` without a date, given just before midnight to a cluster that has not begun, may spare the new day ([O36](bugs/O36.md)). A wrong day can leave no trace in the budget.
- By reading, `rollbackTookWholeDays` takes an old total loss's unrecorded days for a later rollback's.
- By reading, a move can drop the only copy of a shard that was given up and has just come back ([O37](bugs/O37.md)).
- One new node once took 80 s to join.
- A 2.0.0 day with a longer end and a damaged shard, beside a shorter sound one in `checked`, may not restore. Days that a lost cluster had erased before its retention was lifted may stay in doubt.
- Not run: the systemd unit, and the alerts for disks, memory, clocks, halts and replicas under Prometheus.

## Clients and reads
- Connectors with different `--where` in the default group; a registry's passing 401.
- `--until-end` when the topic is made again at the last commit.
- Tops of 10,000 long keys reserve after they are fetched. `ShardRelease` holds a shard's listed keys on the heap unreserved, and `Catalogue.isFirstOfItem` is quadratic in an id's records.
- `export --kafka`, run between a cluster's creation and its restore, may mark restorable minutes `published: false`.
- Shown twice: a connector that was paused while its topic was made again, with exactly as many records as it had read, did not read them in 15 s. Its next run did.
- A sum of an artist in all regions and her track in one adds both as given ([A45](bugs/A45.md)).

## Fixes that no tester has tried to break
L14, L17, L18, L27, L30, L39, L40, L42, L51, L55, L80, L88, N1 to N3, S41, S42, A19, A24 with bots, A50, A54 to A58, A62, A64, H3 to H16, H24, H27, H28, H35, H36, H38 to H41, H43, H64, H65, H70 to H72,
O37, O40, O41, R31, R50, most of section R, D4, D6 to D8, and D11 to D14. Nor the second fixes of L70, H21, S43 and A4, or the third of L59 with clocks that leap.

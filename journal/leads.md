# Leads that nobody has followed

From models that tested or fixed 3.0.0. None is shown to be a bug, unless it says so.

## From 7.0.0's speed work
[The review](privacy-review-7.md#the-speed-work) has the reasons.
- `ComingLeads` lets the batches that waited go newest first. The Java client has only one under way for each shard.
- By reading, `HeadStart` and an unclaimed inheritance can keep listeners in memory for about 30 s past their horizon.
- By reading, nodes that keep restarting put off all splits and evening out, if they are at least two and a fifth of the cluster.
- Step 13 of the proof leaves out that a change of the controller's leader keeps a catch-up's incident without delaying a release.

## From 6.0.0's changes
- [changed-tests.md](changed-tests.md) names two tests that are looser than needed, with remedies. Many new tests were never run against the code without their fix.
- `PostgresIT` failed twice in three runs where a model of its noise gives 12%. On a real node of 6.0.0 with the test's old settings and events, 3 of 39 days had no ratio, each since a figure had no estimate: the day's events all come in one minute. That fits the model, and has nothing to do with the export. The two failures' own logs are gone, but the test was run 14 more times at the commit on which it had failed. Two of those runs failed, both where it parses the null of that withheld ratio. In a third the node's first start stood still for two minutes, with no file written, on a machine that other tests were loading; that was not traced.
- Not tried with `admin import`: a bucket beyond `--dry-run`. A day's minutes alone take about a minute, since the throw-away node waits for each release while caps may rise.
- PostgreSQL's functions ran only on version 15. A race of two imports with a store can leave a day that neither may import.
- `catalogue update` copies the whole file, a search of names reads every record (7 to 9 s for a million), and the export copies a changed catalogue whole.
- The commands read NDJSON 11 to 13% slower than 5.0.0, since they look for altered ids.
- A look-up reads up to 15 delay keys a group, where it read 6. `LargeReadIT` once passed its limit of processor time by 3%; its margin since the mend is unknown.
- A leader that is only somewhat slow keeps its large shards, and sets the cluster's rate under overload.
- After a kill of all nodes, the controller's first election took one more term than on 5.0.0, and about 2 s more, in three runs of three. A restarted preferred leader can win its shard cold while the survivor is warm.
- With heavy listeners, the ack p99 was worse than 5.0.0's in three rounds of three, and with rollups too ([last-tuning.md](last-tuning.md)).
- Leads passing round among nodes with full disks were mended by a unit test alone.
- `plan` probably gives every rollup all of a listener's events, and self-set caps use the same model ([scale-6.md](scale-6.md)).
- A Java client with both a node's URL and a proxy's reconnects whenever a route comes from the other kind.
- A label that ranks by a rollup without `label` gets no rows and no reason. After a total loss, `top` says "Try again" although nothing comes until midnight.

## Core
- By reading, a node that was added in a lost history gives no days back.
- `declare-lost` while a minute is agreed and no counter has come as far. `declare-dead` after two of three disk images were put back.
- No test has a voter that forgets during a late vote.
- A slow clock with five nodes, or beside `add-node`.
- Witnesses' adoption while the controller grows; leases through cells' heads.
- A power cut just after a split, while both followers lack the child's first state.
- Shards that a restored day adds may be put on silent nodes. A stall of 122 s on busy cores was not traced.
- By reading, a passing read error replaces the files of verdict totals, which then say that they are not complete. A read that gives wrong bytes replaces `witness`.
- By reading, the sound start of a damaged Raft segment is copied through the cache.
- By reading, a long withheld release can leave more keys than the counters may hold, and a copy that is not caught up does not move for relief.
- `/readyz` turns 200 after 30 s although the node's copy of a ledger is stopped.
- [An older format's day](older-day.md) is not in the simulation, and its erasure without a leader was tried only up to 4 million events.
- By reading, a node with an old view erases by the last lateness that it knows. If all writes in `data` fail, a node exits at its start, so it cannot testify ([H37](bugs/H37.md)).
- `bench/planted/run` calls `acknowledge-before-sync` missed, in two of two runs. The checker does fail it, but because the cluster stops after the power cut, and not for lost events.
- By reading, [H91](bugs/H91.md) may strike the new ledgers of an abandoned day too. An upgrade from 2.0.0 after a rescue in mid-split was not run.
- Seen once: around a stop by SIGTERM, a node logged counter shards as damaged by `ClosedByInterruptException`. Its counts were the same after the restart.
- Seen once, 4 s after a node's restart: Ratis logged `available = -1 < 0` while it answered a proposal. By Ratis 3.3.0's code, a leader that steps down closes its count of pending requests while another thread may be returning a permit. It does no harm, since `MachineDriver` has answered the proposal by then.
- Not run by the last testers of the core: over 12 nodes, overload, a steady clock that freezes, a rollback of all disks.
- Seen once: a node that was away for 10 s was offered a snapshot of a shard that had just split, though the log should have reached back a minute.
- A node that returns after a split begins to copy the child's files, until its own replay of the parent has made them.
- `PeerTrust` takes certificates that are not valid yet, and has had no independent review.

## Backups and the operator's tools
- After a total loss and `abandon-day`, `/v1/privacy/budget` without `to` gives 404 until a day has a plan. After an upgrade and a total loss, the budget of three days was the plain sum, which is a bound but a loose one.
- Between a restore and `abandon-day`, the default budget showed one day and `complete: true`, although the backup had three.
- `abandon-day` without a date, given just before midnight to a cluster that has not begun, may spare the new day ([O36](bugs/O36.md)). A wrong day can leave no trace in the budget.
- By reading, `rollbackTookWholeDays` takes an old total loss's unrecorded days for a later rollback's, which only keeps more.
- Seen once each: a test cluster that waited to begin gave no answer to `POST /v1/admin/clock`, although the clock moved. A cluster that was upgraded within an abandoned day kept its pending splits, and a drain did not end in 100 s.
- Seen once: a refused `abandon-day DAY --no-backup` still made the first tokens work.
- One new node once took 80 s to join.
- A 2.0.0 day with a longer end and a damaged shard, beside a shorter sound one in `checked`, may not restore.
- Not run: the systemd unit, and the alerts for disks, memory, clocks and replicas under Prometheus.

## Clients and reads
- A registry's passing 401.
- The change of a key that was played in its period's first hour lay up to 8% below its interval, in 8 of 80 readings of one run and 1 of 80 of another.
- Seen in one run each: a rollup key that one region repeats lay above its interval, one that a light region plays lay below, and so did late keys of a region of five keys.
- Tops of 10,000 long keys reserve after they are fetched. `ShardRelease` holds a shard's listed keys on the heap unreserved, and `Catalogue.isFirstOfItem` is quadratic in an id's records.

## Fixes that no tester has tried to break
L14, L17, L18, L27, L30, L39, L40, L42, L51, L55, N1 to N3, S42, A19, A24 with bots, A50, A54 to A58, A62, H3 to H16, H24, H27, H28, H35, H36, H38 to H41, H43, H64, H65, H70 to H72,
most of section R, D4, D6 to D8, and D11 to D14. Nor A67, H80, H90, L90, L96 or R56 to R58, the last fixes of A43, A45, A71 and A79, the second fixes of L70, H21, S43 and A4, or the third of L59 with clocks that leap.

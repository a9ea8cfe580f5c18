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
- Not run by the last tester of the core: over 12 nodes, cells, full memory, overload, counters in scratch files, sync errors that pass, a steady clock that freezes, a rollback of all disks.
- `PeerTrust` takes certificates that are not valid yet, and has had no independent review.

## Backups and the operator's tools
- After `abandon-day --no-backup`, `latest` and `/v1/privacy/budget` without `to` give 404. After a total loss the budget was once the plain sum, which is a bound but a loose one.
- One new node once took 80 s to join.
- A 2.0.0 day with a longer end and a damaged shard, beside a shorter sound one in `checked`, may not restore. Days that a lost cluster had erased before its retention was lifted may stay in doubt.
- Not run: the systemd unit, and the alerts for disks, memory, clocks, halts and replicas under Prometheus.

## Clients and reads
- Connectors with different `--where` in the default group; a registry's passing 401.
- `--until-end` when the topic is made again at the last commit. A number in a Protobuf `Struct` as an id may read `12345.0`. A change of 64 fields to 64 others.
- Tops of 10,000 long keys reserve after they are fetched.
- Shown twice: a connector that was paused while its topic was made again, with exactly as many records as it had read, did not read them in 15 s. Its next run did.
- A sum of an artist in all regions and her track in one adds both as given ([A45](bugs/A45.md)).

## Fixes that no tester has tried to break
L2, L3, L5, L14, L17, L18, L21 to L23, L27, L30 to L33, L35, L37 to L42, L48 to L55, L58, N1 to N3, N7, N8, N15, S3, S6, S11 to S13, S17 to S20, S35, A2, A3, A9, A11 to A13, A18, A19, A45, A50, A53 to A55,
H3 to H16, H21, H24, H27, H28, H35, H36, H38 to H41, H43, H63, O34, O35, most of section R, and section D. Nor the second fixes of L59, L70, H42 and A4.

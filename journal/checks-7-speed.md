# Checks of 7.0.0's speed work

A model that wrote none of the code read each change to the program, and recorded real node processes under load and faults.
Sixteen records had 29.4 million acknowledged events, 6.8 million duplicates and 4.4 million published values. **They showed no loss, no wrong answer and no new bug.**

## Method

Three Java clients and HTTP sent events, and resent those without a verdict and a sample of the others. Every try and answer was recorded.
A judge that shares no code with the product checked each event's minute, resends, refusals, the caps, and the counts of the main key, four rollups and the watch list.
Readers compared repeated look-ups, tops and downloads, and followed the stream. For 99.7% of the values the judge allowed one number, and for the rest a range.

Three to seven nodes shared four cores of a busy machine, with a test clock, fixed caps and no noise. So waits were printed and not judged, except that verdicts had to return within two minutes.
A *power loss* shuts a node's file system down without writing its cache. A fault *in a split* came up to 1.2 s after the end of a minute for which a split was ordered.

The usual load leaves each shard with one slot, which no child can inherit. So *large* runs filled shards to 270 to 390 MB, and *small-slot* runs used a build whose slots halve at 400 KB, and which treats a snapshot of 64 KB as large.

Four patches from `bench/planted` were tried, and all were reported. With `ids-forgotten-at-midnight` and `rollup-loses-rows` in one build, the judge found events that were counted twice, and rollups that were too low.
With `acknowledge-before-sync`, and with `stale-slots-lead`, the cluster stopped itself and gave no more verdicts.

## The records

Several commits in a row mean their merge, with the other work of that time.

| Build | Kind | Faults | Events, millions | Values, thousands |
|---|---|---|---|---|
| 3afa771f, e4f7fc96, 9b708805 | 3 nodes grow to 6, and 3 shards to 12 | Two kills in splits, SIGTERM | 2.0 | 305 |
| The same | Cells; 6 nodes grow to 7 | A pause in a split, a one-way cut, SIGTERM, a kill of all | 0.5 | 223 |
| 641e2204, c03416c1 | Small slots; 3 shards to 12 | A pause and a kill in splits, a cut | 1.1 | 267 |
| fb789217 | Small slots | A power loss of all, more of them during starts, a kill of all | 1.5 | 282 |
| b2bae67b | 6.0.0's client | The same | 1.3 | 267 |
| eea34b11, 724d580c, e3cb545e | From 6.0.0 up, back, up and `finalize`, with its client | A pause, SIGTERM, and a cut in a split while both ran; a kill of all; cuts; a power loss of all | 1.7 | 345 |
| 46f3b2de, ae0b4516, 15f4b294, d8c85f86 | Large; 3 shards split by size into 8 | A pause and a kill in splits, a kill, a kill of all | 4.1 | 232 |
| The same | Small slots | A kill of all and a power loss, both in splits; SIGTERM | 1.4 | 304 |
| e8950897, 586f79ea | Small slots | On one of four nodes an old disk, an empty one and twice 12 flipped bits; power losses, also during starts and of all | 1.8 | 378 |
| e8950897, 4354988b | Two minutes without a fault | A kill | 3.3 | 289 |
| The same | The whole upgrade again, with 4 nodes that grow to 5 | A cut link and power losses while both ran, one in a split; a kill of all; a power loss of all | 1.9 | 360 |
| 99e57560, a7923008, c05544ec, f849ffe1 | A made-up `/proc/stat` says that one node's host takes 70%, and its lead is shifted | A power loss of the taker, then of all | 1.7 | 251 |
| 6fc4ad6c | Cells, small slots | A pause in a split, a cut, a power loss of all | 1.3 | 252 |
| 6fc4ad6c | Large; a node joins | A kill in a split, a power loss of all | 4.1 | 207 |
| 6fc4ad6c | From 6.0.0 partly up, back, up and `finalize` | A one-way cut, and a power loss in a split, while both ran; a power loss of all | 1.1 | 279 |
| 54e4719e | 3 nodes grow to 4 | A kill in a split, a power loss of all | 0.6 | 193 |

bfa05e63, which holds no batch for the pace in a minute's last 100 ms, came after the last record and was only read.

Three runs need a note:

- In the run with the shifted lead, a node could not start after its power loss. The harness was at fault: another mount namespace still held the dead file system, which then showed without the product too. The counts were exact.
- The eighth run reached its time limit while it was being judged, and its record was judged again afterwards.
- A seventeenth run was ended unjudged. Its load kept adding listeners until they no longer fitted, and the nodes logged the lack of memory of H2650. It was not repeated on 6.0.0.

## What the reading found

- A flooding listener can now make a lead move, which can delay others' events. The privacy proof's table of shared limits lacked processor time, and now has it.
- `DispatcherTest` is looser for 48 nodes: it allows waits of 350 ms where it allowed 300, and leaves out the first second. That is the cost of sending every 0.32 s.
- The test of a node at half the speed moved from `LeadPlannerTest` to `ShiftPlannerTest` with the same 84%. It no longer demands that a node which is 1.4 times slower keeps its work.
- The changes to `ProposerTest`, `PaceTest`, `DoorTest`, `LoadOrderTest` and the rest of `LeadPlannerTest` follow the new behaviour, and are as strict. `ShiftPlannerTest` is new, and its author loosened its limits later; that version was not read.

The reading looked hardest at these, and found no fault:

| Change | Why it holds |
|---|---|
| A child takes its parent's slots | A leader judges none of those listeners after it has proposed the split, and drops its slots if an entry is lost. Only a snapshot with the seed's very files gets them. |
| It takes the runs' filters | A filter always covers its whole section, whichever half made it. |
| Early elections after a start or split | Requests for votes still pass the gate, in both directions. |
| Loading before the first view | No call reaches such a replica, and it does not approach its gate. |
| A returning member is probed first | As for any new leader, only an answered batch raises the match index. |
| Outbox files are read through later | Each header and slice is checked as it is read. |
| Reports of load, and shifts | Nodes report no load while the level admits 6.0.0, so nothing is shifted. |

## Leads

- In the first run, the last resend of about 200,000 old events took up to 81 s, with no fault. Other work had the disk busy, and no later run showed it.
- A 6.0.0 node that was stopping logged `Thread counter-bulk-read died`, since `ReadQueue` hands its next share to a closed pool. That code is unchanged.
- In the run that lacked memory, `PeerFiles.copy` once threw `NoSuchElementException` on an empty scratch folder, while counter copies were moving. That code is unchanged too.

## Not tried

The real clock, noise, self-set caps and prices; TLS for producers; the cache of `train`; a drain; frozen or full disks; shifts of copies, and shifts that return;
`declare-lost`, `declare-dead`, backups and a store; a start that spans a day's erasure; `replay` and `admin import`; more than seven nodes.

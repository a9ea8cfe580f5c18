# Checks of the core at the start of 7.0.0

A model that had not written the code tested ingest, ledgers, counters, releases and reads at c1969b95, with unchanged programs, for about 45 minutes.
It found [L3001](bugs/L3001.md), [A3002](bugs/A3002.md) and [H3003](bugs/H3003.md). All three need a rare trigger. Plain use and ordinary faults showed nothing new.

Every run had a test clock. The machine was overloaded by other work, so no wait was judged except "recovers within 100 s".

## Kills, pauses and cuts

One run of the earlier recorder had 777,000 events from HTTP and three Java clients, on four to six nodes, across midnight. It had kills, a pause, an old disk, a one-way cut of 70 s, two added nodes and a drain. It found no violation.

## Faults at single calls

A new recorder preloads a library that kills the node at, delays or fails one system call at a time, and prefers the kinds of call and path that it has hit least.
Its judge checks each resend's minute, the caps, needless refusals, exact counts of the main key, bounds on a rollup of listeners, repeated reads and downloads, and that `latest` never goes back.
Sixteen runs counted 9.8 million events under about 2,100 such faults, and 3,200 more that were mostly broken connections. Every run crossed a midnight.

| Nodes | Faults | Result |
|---|---|---|
| 1 | A kill at a write, rename, link or delete; `ENOSPC`; `EIO` on reads, writes and `stat`; stalls. One run had a retention of a day, and one had 2,000 points and reached the ledgers' checkpoints. | Held |
| 1 | `EMFILE` | L3001. Later runs left `opendir` out, and held. |
| 1 | A real file-size limit from 20 bytes to 300 kB; failed thread starts and mappings | Held |
| 3, all struck | Those errors, kills of all at one call, real limits on files' sizes and descriptors, broken connections | Held |
| 1 growing to 4 | Kills and errors at single calls during five additions and three drains | Held |
| 2 | Kills, SIGTERM, and pauses of one and of both | Held |
| 1, and 3 | Errors during starts | H3003 on one node; three held |

A seventeenth run was discarded, since the tester had given its nodes too little memory to take events.

For each of 57 kinds of file and folder, one node started once with every call on that path failing with `EIO`, and then soundly. Nothing was lost or changed.

## Settings

On 50 days, one node got random settings each day: 1 to 8 key fields, 1 to 1,000,000 points, `per_key` to 65,535, `per_hour`, all rules for repeats, up to six rollups, lateness from 0 to 24 hours, and earliness from 0 to 30 minutes.
Keys had NUL, accents and 1,000 bytes. There were 27 kills. All 886,000 verdicts and 16,000 counts fitted a model. Self-set caps, noisy days, and hourly and daily rollups' counts were not judged, and other rollups only from above.

Five SIGTERMs under load gave no answer without `results` whose events had counted.

## Leads

- `Directories.filesUnder` drops a file whose `stat` fails from a snapshot's manifest. `DayKey.isDestroyed` is false on any error, so `LogKeys` could take an erased day's entries for damage, or draw that day a new key. Both only read.
- `Gate.adopt` lowers a floor that the same process remembered, so a log that shrinks between two runs of a sole member passes. Only read.
- If no thread can be started, `SerialExecutor` stays scheduled, and `Charts.shared` keeps a future that never completes. The run with failed thread starts did not show either.
- `FieldValues.Name` lacks the embargo's time, so a kept list of values could outlast an embargo's end. `Releases.ofLatest` can leave the headers `Hushcount-Rollup` and `Hushcount-Latest` of its first guess on its second answer. Both only read.
- Not tried: the real clock, power cuts at single calls, cells, prices and rising caps under these faults, and the leads of 6.0.0 on slow followers and leaders, which need a quiet machine.

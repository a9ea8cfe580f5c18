# One value for all editions that a read spans

**The problem.** Each day makes its rollups' keys with its own edition of the catalogue, and the present one says whose a track is. Five places in the read path each picked one edition. A model's 3,651 random reads of an unchanged catalogue were right, but with changes it found [S230](bugs/S230.md), [S231](bugs/S231.md), [A230](bugs/A230.md), [A234](bugs/A234.md), [A235](bugs/A235.md) and [O230](bugs/O230.md).

| Option | Verdict |
|---|---|
| Mend each place | The next route would pick an edition again. |
| Give scoped tokens only sums of tracks | Simple and safe, but a label would never get the rollups that were made for it. |
| Let each day's edition say whose a track was | A label would keep its rows, but a misfiled track could never be taken back from it. |
| One `Editions` for each request | Chosen. |

**The design.** `Access` makes one `Editions` from the token's catalogue and the request's stops. On each day a key is readable, empty or hidden, and look-ups, bridges, rankings and the guard on the counters all follow from that. It also gives each day's `Overlaps` and `Watches`. The rule for one key and day is `KeyJudge`, which counters use for listings too. No message changed, so during an upgrade a counter of 4.0.0 still lists by its own rule. `ArchitectureTest` keeps all other code of reads from opening an edition.

A label's row would need a check of all its tracks. Only those whose records changed can have left it, and the file's indexes have those at the end of each value's run, so only they are read.

**The test.** `RandomCataloguesIT` changes the catalogue and the rollups at random for five days on a real node, and reads every route with four tokens in three zones. Its oracle knows only the plays and the records. It allows either the rollup's figure or the tracks' sum, so it would not notice tracks standing in without need. It has no ids, watches or hourly rollups; `CorrectionsIT`, `WatchesIT` and `SlowRollupsIT` have examples of those.

On 4.0.0 it failed with each of eight seeds: for a duet, a rival's plays, a forbidden name, a refusal, or the order of the key.

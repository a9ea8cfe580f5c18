# The fixes of clients, connectors, catalogues and the dashboard, at 45a296caa and 52fe399e7

Tested by a model that had not written the code, on three cores, for about 30 minutes of running. Clusters had test clocks. The scripts need `shared/bugs` and `shared/bugs/clients` on `PYTHONPATH`.

## Finds

- **A3523, A3524, A3525.** An outage stays unmarked if a dead connector's restarts fail, if another producer of the token is deployed, or if `send -` or a Java program ends by an error.
- **A3521.** A killed `send -` marks every later day if its successor runs under 30 s, or started just before. Each way was run once.
- **H3522.** One late record stopped a connector in a read-only folder, as the chart gave it. Its fix was rerun, and holds.
- **A3527.** A label's report adds up namesake albums, even with ids. **S3528.** Some coming dates under other names lift the embargo. **O3526.** `replay` lacked `--split`; its fix was not rerun.
- **L3321 still shows.** The offsets pass 3,000 early records in a row, with exit code 0, against `reference/kafka.md`. All 3,000 are now in the refusals' file, so none is lost. It has no file in `journal/bugs`.

## What held (one run each)

- Two connectors and a pipe had no false mark through a kill, a deploy, the loss of the controller's leader, a broker's restart and a remade topic. All 1,400 plays counted once, and all 28 late records were kept. Killing both connectors was marked.
- A pipe that ended just as the leader was killed or stopped left no mark, nor did Java's `close`, `abort` or SIGTERM. A named source was marked when it returned.
- A running connector went back to its bookmark after a real total loss and restore, and the next day's count was exact (L3440).
- PostgreSQL followed an automatic incident, its removal and an embargo's end, through a crash of the database, a node and the exports. Sums of named regions, A3077's marks and the padding were as described, for three roles.
- The dashboard: dates typed in eight ways, nine zones, namesakes and incidents. S3079 with eight keys. The script of O3322. H3320 for `replay`; its `import` half was cut off.
- O2105's script passed once. Another run, on an overloaded machine, ended at its own check that all verdicts are `counted`; why is not known.

## Changed tests

- **As strict or stricter:** `DispatcherTest`, `WholeSumsTest`, `TablesTest`, `UpgradeTest`, `PostgresIT`, `SumsTest`, `CopiesTest` (with `TablesTest`'s new case), `CatalogueImportTest`, `ClusterBookmarkTest`, `CommitReasonsTest`, `ProvenanceTest`, `DelayedPeriodsTest` and the dashboard's. `OutagesTest`'s deleted case demanded a bug. `EnvironmentRulesTest` exempts only two new classes, which no simulation then runs.
- **`UploaderTest` is weaker:** it asked that early records count later, and now that they are kept. I accept the reason, but the count still lacks them, with no mark.
- **`DelayMarksIT` (A2709) is weaker:** its workload was changed until it passed. The reason is plausible, but the case of one minute has no test now, and should be named as a limit.
- **`ChangedKeysTest`** changed its catalogue, since the old one is now refused. It still tests the shared track.
- **With the rolling upgrade from 5.0.0,** the removed parts of `FencingTest`, `ImportsTest`, `IncidentsTest`, `OtherNodesTest`, `RevocationsTest` and `ConfigDuringUpgradeIT` tested only removed code, so I accept them. They rest on 5.0.0 being shut out, and that commit adds no test of it. I did not run 5.0.0.
- Not judged, as other parts': the expected failures of L16 and A54 that were deleted from `KnownLimitsTest` and `VerdictTotalsTest`. L16 is still a known issue.

## A3022

I accept that no rule can tell a cut last cell from a file without its last line end. I do not accept that no sound fix exists. Refusing both loses nothing, since the refusal is explicit and the row can be sent again. The project does just that for other ambiguous CSV, with an option to allow it.
It need apply only where earlier rows had line ends, and the last cell is unquoted and is an id or a key field. So this is a choice for convenience, and the journal should say so. At the least `send` should name the line. The bug also lacks the expected failure that the round asks for.

## Leads

- A pipe that ends while the controller has no majority marks every later day. It warns, and the journal says so. Seen once.
- By reading: in a new leader's first 30 s, a source that was cut off for hours can catch up without a mark. A producer that returns under a token of another name never replaces its dead self.
- Without a majority, the dashboard at once fails to load another day, and keeps the old day's figures under the new date, with an error.
- `Ada & Bo` and `Ada Feat. Bo` are stored as one artist beside `Ada`. An unread cell such as `2345-1-2` refuses an undated catalogue.

Not run: real clocks, cut links, brokers before 2.8 (L1075), Kafka's ACLs, O2206, and the chart itself.

# Clients and connectors at 31ac8c28b

Tested by a model that had not written the code, on three cores, for 50 minutes.

## Finds

- **L3321.** One punctual record in a poll lets the Kafka connector commit past 3,000 early records in a row, with exit code 0.
- **H3320.** `replay` and `admin import` do not end while the temporary disk is within the node's reserve, and do not name the disk.
- **O3322.** The Java client takes its own hold of 160 ms for a stuck shard. With `stuckAfter` of 120 ms, 81% of the events get `RETRY`. 6.0.0's client gives none.

The scripts need `shared/bugs` and `shared/bugs/clients` on `PYTHONPATH`.

## What held

- **Three fault runs,** of 4 to 6 minutes each, across midnight. Each had this build's Java client, 6.0.0's, `send` from a pipe, HTTP, the Kafka connector, and exports to files, Kafka and PostgreSQL.
  - The first had kills of all nodes, stops, pauses and splits, with 10.6 million events.
  - The second had TLS, overload, full memory, splits and kills, with 7.3 million.
  - The third killed nodes, the broker, the connector and the exports, and stopped PostgreSQL, with 2.1 million.
  - The tallied tracks' published counts were exact. Files and Kafka had the same rows, each once, and a sample equalled the cluster's. In PostgreSQL one track was compared.
- **`replay` and `import`.** 42,000 shuffled events of two days, with repeats and tight caps, matched an independent model. That was every hourly row for `replay`, and 20 look-ups for `import`. Node kills made the import fail twice with "run the import again", and the third run ended rightly.
- **Full disks.** Exports to CSV, NDJSON and Parquet fail with 1 and leave whole files. With no room for `--refused`, `send` fails, and the connector's offset stays at 0.
- **A small heap.** `send` with 256 MiB waited out a paused cluster. With 96 MiB it failed with 1.
- **Java 17.** 10,000 single sends a second, with blocking callbacks, took as many threads as with 6.0.0.
- **Files.** About 45 events files and 20 catalogues were read rightly or refused clearly, but for the leads below. Keys and labels of 1,024 bytes reach PostgreSQL.

## Leads

- With full memory (three nodes of 768 MiB, 6 million listeners) and a kill every half minute, leads went back and forth every few seconds: "cannot serve ledger N well". Events waited up to 300 s, until the day ended. This may be only H2650.
- A `replay` of 9 million listeners in 1 GiB slowed to a crawl at 94%, and said only "it is busy". It was stopped there.
- A client with only 100 events a second counts as busy. Its median wait is 99 ms, where 6.0.0's is 19 ms.
- After the failure for 100 early records, the next connector read nothing for about 40 s. The failed one may not leave its group.
- `catalogue store` ignores a column `withdrawn` without a word, and stores those tracks. `update` obeys it.
- An artist `Simon &amp; Garfunkel` is split at the entity's semicolon, with no warning.
- With both `released` and `Released`, or `region` and `Region`, the second column is ignored in silence.
- In CSV, `#REF!`, `#NAME?`, `<nil>` and `[NULL]` pass as listeners, and `#VALUE!` as an event's id. `1.2345678901234568e17` and `1.5E+7` pass as tracks. A Ctrl-Z after the last cell becomes part of it.

Not run: overload by HTTP alone, cells or more than three nodes, a schema registry, imports from a bucket, and key files (only read).

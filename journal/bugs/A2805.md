# A2805, A2409, O2411, O2813: Parquet as Hive, polars and fastparquet write it

**Found by** model testers of 6.0.0.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| A2805 | Hive's local times counted as UTC, even against `--time-zone`. | Every INT96 of parquet-mr was taken for Spark's. | With `writer.time.zone` in the footer, the time is given as local in that zone, so it needs `--time-zone`. |
| A2409 | A polars Int128 id counted under its raw bytes. | Any bytes that are UTF-8 passed for text. | Untyped bytes of a fixed length with a control character, and Float16, spoil their row. |
| O2411 | fastparquet's LZ4 could not be read. | It writes a bare block under Hadoop's codec. | A page that does not begin with a fitting size is read as a bare block. |
| O2813 | A page without values stopped the file. | The library fails on it. | `FilledPages` skips such pages. |

Hive itself was not run: its file, and the one with the empty page, were put together byte by byte.

**Test.** `ParquetLinesTest.otherWritersHabitsAreReadOrSpoilOnlyTheirColumn` failed before, at its first file. Each bug's script showed it on 6.0.0.

# L327: a CSV null defeated `--fallback` and `--where`

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** In a database's dump, a `user` of `\N` or `NULL` was refused though a fallback was there, and `--where deleted_at=` refused or skipped every row.

**Cause.** The reader knew such a cell only as a fault, or as text.

**Fix.** The cell is marked as a null and keeps its text. It gives way to a fallback, and meets a condition both as empty and as written. Outside ids only `\N`, `NULL` and `null` count, since `NA` is a country. In a key field, `NULL` stays text.

**Cost.** Two more comparisons for each cell that is read.

**Test.** The first two of `CsvDumpsTest`.

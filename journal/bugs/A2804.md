# A2804: a Delta table's deleted rows were imported

- **Found by.** A model tester of 6.0.0.
- **How it showed.** A table of 40 rows gave 100.
- **Cause.** Nothing looked for the log beside the files.
- **Fix.** Files below the log of a Delta, Iceberg, Hudi or Paimon table, or in a transactional Hive table, are refused.
- **Cost.** Such a table must be exported first. A log that the bucket's keys may not list is not seen.
- **Test.** `ImportInputTest.aTableThatKeepsDeletedRowsIsRefused`.

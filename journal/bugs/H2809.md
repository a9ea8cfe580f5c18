# H2809: a publication of all tables ended the export

**Found by** a model tester of 6.0.0.

**How it showed.** "Does not have a replica identity", on old and new tables.

**Cause.** Most tables have no primary key, since a whole key can be too wide for an index.

**Fix.** They have `REPLICA IDENTITY FULL`, also in schemas that exist.

**Cost.** With `wal_level = logical`, a deleted row is logged whole.

**Tests.** `DatabasesTest.aPublicationOfAllTablesHindersNothing`. The script and its control pass.

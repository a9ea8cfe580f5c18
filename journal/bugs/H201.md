# H201: a node led before it had the catalogue

**Found by** a model that tested 4.0.0, and had not written it.

**How it showed.** After `add-node` the newcomer's shards gave `retry` for 21 s, while it copied 300 MB at 100 Mbit/s.

**Cause.** Neither the test for taking a lead nor that for keeping one asked for the day's files.

**Fix.** Both now share one test, and ask `DayFiles` for the catalogues and prices of the days that take events within a minute. The same case then waited 0.2 s.

**Cost.** The other nodes carry its leads meanwhile. A node can still win an election without the files, and then hands over.

**Tests.** `DayFilesTest`.

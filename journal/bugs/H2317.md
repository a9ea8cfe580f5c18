# H2317: an export that froze in a COPY blocked the second for ever

**Found by** a model tester of 6.0.0. PostgreSQL lets no time limit end a COPY that waits for data.

**Cause and fix.** See [H2808](H2808.md). The waiting export ends a session that holds the cursor, if its COPY is five minutes old and has got nothing between two looks.

**Test.** `DatabasesTest.anExportThatIsFrozenInACopyIsEndedByTheNext`. Its script and control pass.

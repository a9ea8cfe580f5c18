# H2808: the export stood still when the database's machine vanished

**Found by** a model tester of 6.0.0.

**How it showed.** It said nothing for 952 s, although the standby answered.

**Cause.** The driver waited 31 minutes, since a large statement may take 30.

**Fix.** `StallWatch` looks into any call that lasts over ten seconds, on a second connection, and says what it waits for. If the server is not working on it at two looks in a row, the connection is given up. A short time limit would have ended large statements too.

**Cost.** A second connection now and then. Behind a pooler with only one session, a statement of over half a minute is given up.

**Tests.** `DatabasesTest.aConnectionThatFallsSilentIsGivenUpAndALongStatementIsNot`. The script and its control pass.

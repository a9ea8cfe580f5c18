# H2810: behind PgBouncer, a second run failed

**Found by** a model tester of 6.0.0.

**How it showed.** `prepared statement "S_26" already exists`.

**Cause.** The export kept prepared statements and settings in its session, which a pooler shares.

**Fix.** It prepares nothing on the server, and makes its settings for each transaction. `currentSchema` is no longer sent at the login, where PgBouncer refuses it.

With this went two other changes. The server's certificate is checked unless the host is loopback or the URL has `sslmode`. With `--follow`, a database that is down at the start is waited for.

**Cost.** A database on another host needs a certificate that can be checked, or `sslmode` in the URL.

**Tests.** `DatabasesTest.nothingDependsOnTheSessionOrStaysInIt`. The script and its control pass.

# R24: three commands ended otherwise than promised

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** `export --follow | head -1` went on, `export --follow` of days before the cluster never ended, and a misuse that a command finds by
itself exited with 1, not 2.

**Cause.** `System.out` hides a broken pipe. The walk advanced only by markers. Every `Failure` had one exit code.

**Fix.** The export prints through a stream that throws, and ends once it has walked to its last minute. Options that are wrong whatever any file or
cluster holds raise `Failure.misuse`.

A wrong `--url`, `--time-format` or `--test-clock`, and a `--refused` that names an input, are among them. A wrong `HUSHCOUNT_URL` is no command line, and gives 1.

**Cost.** None.

**Tests.** `FollowIT`, `ConnectionTest`, `RowRulesTest`. Two checks in `CommandsIT` and one in `UpIT` expected the exit code 1 for misuse, and now expect 2.

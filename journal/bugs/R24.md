# R24: three commands ended otherwise than promised

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** `export --follow | head -1` went on, `export --follow` of days before the cluster never ended, and a misuse that a command finds by
itself exited with 1, not 2.

**Cause.** `System.out` hides a broken pipe. The walk advanced only by markers. Every `Failure` had one exit code.

**Fix.** The export prints through a stream that throws, and ends once it has walked to its last minute. Options that are wrong whatever any file or
cluster holds raise `Failure.misuse`.

**Left.** A wrong URL, which may come from the environment, and the few checks that library code makes, such as of `--time-format`, still exit with 1.

**Cost.** None.

**Tests.** `FollowIT`. Two checks in `CommandsIT` expected the exit code 1 for misuse, and now expect 2.

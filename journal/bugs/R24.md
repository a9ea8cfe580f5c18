# R24: three commands ended otherwise than promised

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** `export --follow | head -1` went on, `export --follow` of days before the cluster never ended, and a misuse that a command finds by
itself exited with 1, not 2.

**Cause.** `System.out` hides a broken pipe. The walk advanced only by markers. Every `Failure` has one exit code.

**Fix.** The export prints through a stream that throws, and ends once it has walked to its last minute.

**Left.** The exit code of such misuse is still 1. It was not attempted: it needs a pass over some 140 places that raise a `Failure`.

**Cost.** None.

**Tests.** `FollowIT`.

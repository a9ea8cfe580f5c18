# A3525: a `send` of a pipe that fails passes for one that was stopped on purpose

**Found by** a model that had not written the code, in a test of the [watermarks](../watermarks.md).

**Promise.** The time of "`send` of a pipe" is marked "if it died" (`guides/on-call.md`). The README excepts only one "that was stopped on purpose".

**How it showed.** At 18:00 `send - --refused FILE` met a full disk, and exited with 1. At 01:05 the evening's 900 events were `late`. The day read 100 (100 to 117) for 1,000, with no mark and no incident.

**Control.** If it is killed at the same point, the evening is marked.

**Cause.** `sendFiles` closes the client on any exception, and that sends the last watermark. Only the connector tells its backlog of a failure. By the code, an unreadable input does the same, and so does a Java program that an exception ends.

**Idea for the fix.** Give a pipe the connector's `noteFailure`: if `send` fails before its input has ended, it sends no last watermark. Let Java programs say so too, perhaps with `abort()`.

**Script.** `A3525-failed-send-passes-for-stopped.py`.

**Fix.** `send` calls the client's new `noteFailure` if it fails before its input has ended, and no last watermark is sent. So a pipe that fails on bad input after its fifth second is missed too, until it is run again. It was never released.

**Test.** `WatermarkTimerTest.oneThatHasFailedDoesNotSayThatItEnds` covers the client's part.

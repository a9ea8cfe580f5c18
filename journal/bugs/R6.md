# R6: a stray quote held up a live CSV pipe

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** The 200 rows after it were not sent, and at SIGTERM were in no total.

**Cause.** The reader looked for the closing quote in the next 8 MiB, however long they took.

**Fix.** A reader of a pipe has 5 s of patience for each row. After that, a quote whose lines look like rows is a stray one, as soon as the pipe
pauses at a line's end. Files and HTTP bodies are read as before.

**Cost.** The rows after a stray quote wait 5 s. A cell that holds forged rows is read as rows if its writer stops at one of their line ends for that
long.

**Why that stays.** While the pipe pauses, the bytes of a stray quote before sound rows, and of an unfinished cell with forged rows, can be the same. A reader
that sends the first sends the second. One that waits holds up a live pipe for up to 8 MiB, until its rows are late. One that refuses the lines so far must also
refuse all that follow, since they may still be in the cell. A stray quote is the commoner fault, and NDJSON has neither.

**Tests.** `OpenPipeTest.aStrayQuoteCostsOnlyItsLine`. `aCellWhoseWriterPausesInsideItIsNotReadAsRows` is expected to fail.

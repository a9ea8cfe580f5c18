# R6: a stray quote held up a live CSV pipe

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** The 200 rows after it were not sent, and at SIGTERM were in no total.

**Cause.** The reader looked for the closing quote in the next 8 MiB, however long they took.

**A first fix, taken out.** After 5 s, a quote whose lines looked like rows was taken for a stray one. A cell that holds forged rows was then read as events, if its writer paused at one of their line ends for that long.

**No reader can have both.** While the pipe pauses, the bytes of a stray quote before sound rows, and of an unfinished cell with forged rows, can be the same. A reader
that sends the first sends the second. One that refuses the lines so far must also refuse all that follow, since they may still be in the cell. Only the user knows whether the writer quotes its cells.

**Fix.** A pipe is read exactly as a file is, so a pause costs time and never changes a row. After 5 s `send` names the line that it waits for. `--one-line-rows` says that no cell holds a line end, and a stray quote then costs only its line, at once.

**Cost.** Without that option, the rows after a stray quote wait for the next quote or 8 MiB, and may turn `late`. At SIGTERM they are in no total, as is all input that was not read.

**Tests.** `PausedPipeTest`, and `OpenPipeTest.aStrayQuoteCostsOnlyItsLineWhereRowsAreSaidToBeLines`.

# R6: a stray quote held up a live CSV pipe

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** The 200 rows after it were not sent, and at SIGTERM were in no total.

**Cause.** The reader looked for the closing quote in the next 8 MiB, however long they took.

**The first fix.** After 5 s, a quote whose lines looked like rows was taken for a stray one. A cell that holds one forged row was then read as an event, if its writer paused at a line end for that long.

**No reader can have both.** While the pipe pauses, the bytes of a stray quote before sound rows, and of an unfinished cell with forged rows, can be the same. A reader
that sends the first sends the second. One that refuses the lines so far must also refuse all that follow, since they may still be in the cell.

**Tried.** Reading a pipe exactly as a file, with a warning, ends the forging. It brings back the bug as it was found: 1 of 201 good rows was counted.
It was tried a second time, with the same result. Stray quotes are common, and long forged cells with a pause inside are not.

**Fix.** The quote is stray only once over 4 KiB follow it, four times what any value may have. A shorter cell is read rightly however long its writer pauses, and after 5 s `send` names the line that it waits for.
`--one-line-rows` says that no cell holds a line end, and a stray quote then costs only its line, at once.

**What is left.** A cell of over 4 KiB with forged rows, whose writer pauses inside it. `PausedPipeTest.norIsALongerCellReadAsRows` is expected to fail.

**Cost.** Without the option, about a hundred rows wait behind a stray quote until more come. At SIGTERM they are in no total, as is all input that was not read.

**Tests.** `PausedPipeTest`, and `OpenPipeTest.aStrayQuoteCostsOnlyItsLineWhereRowsAreSaidToBeLines`.

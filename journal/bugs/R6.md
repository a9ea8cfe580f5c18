# R6: a stray quote held up a live CSV pipe

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** The 200 rows after it were not sent, and at SIGTERM were in no total.

**Cause.** The reader looked for the closing quote in the next 8 MiB, however long they took.

**The first fix.** After 5 s, a quote whose lines looked like rows was taken for a stray one. A cell that holds one forged row was then read as an event, if its writer paused at a line end for that long.

**No reader can have both.** While the pipe pauses, the bytes of a stray quote before sound rows, and of an unfinished cell with forged rows, can be the same. A reader
that sends the first sends the second. One that refuses the lines so far must also refuse all that follow, since they may still be in the cell.

**Tried.** Taking the quote for a stray one once over 4 KiB of rows follow it. That only raised the size of the cell that forges events.

**Fix.** A pause decides nothing, so a pipe gives exactly a file's rows. A wrong event is worse than a late one. After 5 s `send` names the line whose quote it waits for, and why.
`--one-line-rows` says that no cell holds a line end, and a stray quote then costs only its line, at once.

**Cost.** Without the option, the rows behind a stray quote wait until the pipe ends or they fill 8 MiB. At SIGTERM they are in no total, as is all input that was not read.

**Tests.** `PausedPipeTest`, and `OpenPipeTest.aStrayQuoteCostsOnlyItsLineWhereRowsAreSaidToBeLines`.

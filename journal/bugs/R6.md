# R6: a stray quote held up a live CSV pipe

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** The 200 rows after it were not sent, and at SIGTERM were in no total.

**Cause.** The reader looked for the closing quote in the next 8 MiB, however long they took.

**The first fix.** After 5 s, a quote whose lines looked like rows was taken for a stray one. A cell that holds one forged row was then read as an event, if its writer paused at a line end for that long.

**No reader can have both.** While the pipe pauses, the bytes of a stray quote before sound rows, and of an unfinished cell with forged rows, can be the same. A reader
that sends the first sends the second. One that refuses the lines so far must also refuse all that follow, since they may still be in the cell.

**Tried.** Reading a pipe exactly as a file, with a warning, ends the forging. It brings back the bug as it was found: 1 of 201 good rows was counted.
It was tried a second time, with the same result. Stray quotes are common, and long forged cells with a pause inside are not.

**The second fix.** The quote was stray only once over 4 KiB followed it. A longer cell with forged rows still counted, if its writer paused inside it for 5 s.

**Fix.** The reader no longer guesses. It names the line after 5 s, and fails after 30 s if a line behind the quote looks like a row. So no forged row counts, and no sound one turns `late` unseen.
`--one-line-rows` says that no cell holds a line end, and a stray quote then costs only its line, at once. A pause in the middle of a line is now timed too; it had no limit.

**Cost.** Without the option, one stray quote ends a live `send`, and its input must be sent again from that line.

**Tests.** `PausedPipeTest`, and `OpenPipeTest.aStrayQuoteCostsOnlyItsLineWhereRowsAreSaidToBeLines`. The test that demanded the guess after 4 KiB now demands the failure.

**The script, judged by another model (T399).** The bug's script was changed to accept a failure that names the line. That is sound, but the script was too lax: it sent SIGTERM itself, and so passed 4.0.0 hanging on 20 rows.
Its replacement demands exit 1 unasked, the line's number, right totals, and that `--one-line-rows` then counts all 201 rows. That model saw 4.0.0 fail it, and the fix pass it plain and with gzip.

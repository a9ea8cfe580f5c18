# R6: a stray quote held up a live CSV pipe

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** The 200 rows after it were not sent, and at SIGTERM were in no total.

**Cause.** The reader looked for the closing quote in the next 8 MiB, however long they took.

**Fix.** A reader of a pipe has 5 s of patience for each row. After that, a quote whose lines look like rows is a stray one, as soon as the pipe
pauses at a line's end. Files and HTTP bodies are read as before.

**Cost.** The rows after a stray quote wait 5 s. A cell that holds forged rows is read as rows if its writer stops at one of their line ends for that
long.

**Tests.** `OpenPipeTest.aStrayQuoteCostsOnlyItsLine`.

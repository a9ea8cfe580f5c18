# A12: verdict totals went by a node's own clock, and shrank with an old disk

**Found by** a model that tested releases and clocks, and had not written them.

**How it showed.** With one clock a day slow, today's totals had 100 of 200 events and named no loss. The same held after a copy of a cleanly stopped disk was put back.

**Cause.** The day came from the machine's clock. And only a crash or an emptied disk left a trace.

**Fix.** The day is that of the time which the node's group agrees on. The file `started`, which is off the data's disk, counts the node's starts, and a disk that knows fewer is named as a loss.
A copy of the node's whole folder takes that file along, and only peers can show it: see [A54](A54.md).

**Cost.** Each answer to a producer reads the samples of three clocks.

**Tests.** `VerdictTotalsTest`.

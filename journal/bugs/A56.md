# A56: a failed sync made verdict totals count answers several times

**Found by** a model that tested the core and had not written it.

**How it showed.** Three syncs of one node's `ingest` folder failed. The totals said 5,000 for 2,000 answers, for good, and were called complete.

**Cause.** After any failed write the fresh tally was added to the file again, also if the write had already replaced that file.

**Fix.** The node keeps the whole sum that a day's file should hold until a write has succeeded, and writes that again.

**Cost.** None.

**Test.** `VerdictTotalsTest.aWriteThatFailsAfterItReplacedTheFileCountsNothingTwice`.

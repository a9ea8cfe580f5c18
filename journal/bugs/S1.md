# S1: reads within the limits froze or ended a node

**Found by** a model that took the documented limits to their ends and had not written the code.


**How it showed.** Three ways. A hundred look-ups of 180 regions over 90 days, or one of 25,000 regions over 28, left a node collecting garbage without end. One
look-up of a label with 250,000 ids of 600 bytes ended each node that was asked.

**Cause.** A read reserved 420 bytes a key, and nothing up to 2,000 keys. It then held tallies and an estimator for every group and day at once, and several copies of every key.

**Fix.** `Readings` goes through its keys and days in pieces of about 8 MiB, and keeps only their figures, packed. Keys, groups, figures and the largest batch of pieces are
reserved through `Room` before they are held. The catalogue gives a label's tracks without a set of them. A request that outgrows its lane's budget gives that back, so that small
reads do not wait behind it. The deadline that hides a look-up's time still covers the whole request.

**Cost.** A large read asks the counters in several rounds. Rows of a top, and a page of a download, are still covered by fixed allowances and not by their true size.

**Tests.** `LargeReadIT` on a node with the least documented heap, `LargeReadTest` and `AdmissionTest.aRequestThatGrowsPastTheBudgetLeavesItToOthers`.

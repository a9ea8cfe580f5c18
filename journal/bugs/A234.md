# A234: plays were called listeners

**Found by** a model that tested 4.0.0's answers on a real cluster, and had not written them.

**How it showed.** An artist with 200 daily listeners over two days read 1,200 "listeners", since one day's catalogue spelt her otherwise. A series had yesterday's listeners beside today's plays.

**Cause.** Her tracks stood in for a rollup with `per_key = 1`.

**Fix.** Such a change is null, and so are the rows of a series of listeners that only tracks could give. Calling the answer events was set aside: one such artist would have turned a whole ranking's listeners into events.

**Cost.** Those figures are gone, also for a period from before the rollup began.

**Test.** `CorrectionsIT.tracksNeverStandInForListeners` and `SlowRollupsIT.aSeriesOfListenersHasNoPlaysInIt`.

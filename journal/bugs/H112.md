# H112: many reads delay verdicts, and one ranking waited for a merge (half open)

**How it showed.** Beside 5,000 reads a second, one-core nodes on a busy machine answered events up to 2 s late. And with a million listed rows, one top in a series took 8.4 s where the others took 0.3 s.

**Cause of the second.** The ranking that made a node merge the whole release waited for that merge and its index, although the counters could have answered it.

**Fix.** Such a ranking starts the merge and asks the counters. So do the next seven. Later ones wait, because a flood that all went to the counters would starve the merge that is to relieve them.

**What is left.** `ReadPace` charges a read at most 2 ms, so that large reads do not make small ones wait. Only thread priorities hold a flood of large reads back.

**Tests.** `ChartsTest.oneAnalystsRankingsDoNotWaitForTheMergeThatTheyStart`. Two other tests of that class now wait for the merge before they begin; their assertions are as before. `ReadPaceTest` has the open part, as a known bug.

# R55: estimates' new landmarks made look-ups over very many regions four times slower

**Found by** rerunning the finder's script of [S1](S1.md). The fixes of [A41](A41.md) and [A72](A72.md) brought it.

**How it showed.** A look-up of 25,000 keys, each in a region of its own, with `since=28d`, took 77 s at 404420b2, 333 s at 61f53bf6 and over 400 s after A72.
The node lived, and gave every event its verdict in time.

**Cause.** From eight minutes on, a look-up derived the noise of their whole span. Tallies are now read at more minutes than that, spread over the day.

**Fix.** A look-up derives the noise of just the minutes that it asks for, in one walk through the tree. That gives the same bits, and its work depends on no count.

**Again with version 4 of the estimator,** whose work for each region and day is ten times as large: the same look-up had no answer in 150 s. Regions times days are now limited to 250,000, so it is refused at once.
All real regions over 400 days are 100,000.

**Test.** `LargeReadIT.soIsOneWhoseKeysEachNeedTalliesOfTheirOwn`, whose request timed out without the fix.

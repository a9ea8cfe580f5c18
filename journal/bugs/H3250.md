# H3250: many copies of one event made the look-up of ids quadratic

**Found by** a model that profiled nodes, through a mistake in its own load: every event had the same listener and id.

**How it showed.** 30,000 such events a second at one shard kept its look-ups busy for 27% of a core. No verdict was wrong.

**Cause.** `IdSearch` gave each query a cell of its own, by linear probing. Equal queries hash alike, so each passed all the earlier ones.

**Fix.** Equal queries share a cell, and form a list. The load was not run again.

**Test.** `IdSearchTest.aFloodOfOneEventIsFoundAtOnceAndApartFromItsNeighbours`, which did not end before.

# N3251: through a leader's pace, one listener's event could move others' into the next minute

**Found by** a model that read the speed work and had not written it. It showed this on `Pace` alone, not on a cluster.

**How it showed.** One more part in an entry makes the leader expect one more in the next, so the others' parts wait 40 ms. In a minute's last 40 ms the seal then passes them.
That needs no overload, and the proof's list of shared limits did not name it. 6.0.0 could do the same for 160 ms, but only under a steady stream.

**Fix.** Nothing waits for the pace in a minute's last 100 ms. That costs a few small entries a minute.

**Its twin.** In cells, a gateway gathered for 50 to 100 ms from its first request, and only while it was crowded. Its rounds now go by the wall clock alone, every 80 ms, one of them 50 ms after busy producers' departures. That removed two pieces of state.
By arithmetic, a lone producer in cells waits 40 ms longer on average, and a busy one as long as before. It was not timed.

A part still waits for the entry in flight, which the proof lists.

**Tests.** `ProposerTest.thePaceHoldsNoPartPastTheEndOfItsMinute` and `ForwarderTest.whenALetterLeavesDoesNotDependOnTheLettersBeforeIt` failed without the fixes.

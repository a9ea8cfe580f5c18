# O2102: a slow leader never handed over if the events came from one producer

**Found by** a model that tested 6.0.0 under load and faults, and had not written it.

**How it showed.** One disk of four took 0.9 s for a sync. Its node went on leading, events waited 46 s after 91 s, and `status` named no problem.

**Cause.** The 30 s began again whenever the leader was idle for an instant. One producer has one batch under way, so the leader was idle after every answer. The same clock told other nodes that it was at ease.

**Fix.** [A spell of slow verdicts](../slow-leaders.md) ends only after 3 s without one. `status` names a leader whose spell has lasted 30 s.

**Seen,** once: the tester's script had its hand-over after 33 s.

**Cost.** A leader that gives a late verdict every 3 s for half a minute now hands over too, if a follower is at ease.

**Test.** `OverloadTest.soDoesOneWhoseProducersEachWaitForTheirLastSlowAnswer`.

# O2103: a leader with a congested link never handed over

**Found by** a model that tested 6.0.0 under load and faults, and had not written it.

**How it showed.** A node could send only 4 Mbit/s. It still led after 130 s, and events waited 88 s.

**Cause.** A hand-over had 0.7 s, in which the heir had to get the whole log. That link needed seconds. Each failed try also began the 30 s again.

**Fix.** A hand-over's time [grows with what the heir lacks](../slow-leaders.md), and no entry is let in meanwhile. A failed try counts as a slow verdict.

**Seen,** three times: the tester's script had its hand-over after 54, 38 and 36 s. In the second run the first try took 3.7 of its 4.7 s.

**Cost.** If an heir behind a slow link dies during the hand-over, events wait up to 9 s, and not 0.7.

**Tests.** `FollowersTest` for the time, and `OverloadTest.aFailedHandOverDoesNotStartTheHalfMinuteAnew`.

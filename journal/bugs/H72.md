# H72: one wrong clock decided a founding permit's age

**Found by** a model that read the core, and had not written it. Another showed it on three real nodes, with one clock 100 days ahead.

**Cause.** A node judged its permit at its start, by its own clock. If the first leader's clock was over a week ahead, the cluster waited for `admin begin --first-start`. A clock that was behind kept an expired permit good.

**Fix.** The permit is judged when the cluster is created, by the time that most of the controller's clocks have reached. A cluster on a test clock goes by the leader's machine.

**Seen.** On three real nodes, three new clusters began unasked, each led by the node whose clock was 100 days ahead.

**Cost.** A node that started within the week, but whose peers came after it, now waits too.

**Test.** `FoundingTest.thePermitsAgeGoesByMostClocksAndNotByTheFounders`.

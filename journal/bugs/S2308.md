# S2308: while `latest` gave 503, the export copied no catalogue and no incident

**Found by** a model tester of 6.0.0. After an abandoned day, a label's role read on in a track that it had lost, until midnight.

**Cause and fix.** See [A2806](A2806.md). The catalogue and the incidents are renewed every five seconds in a step of their own, whatever else fails.

**Test.** `PostgresFollowsIT` changes the catalogue after each abandonment, and waits for its copy before midnight. Its script and control pass.

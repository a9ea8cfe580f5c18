# O1072: a rehearsal's Java producers sent to the live nodes

**Cause.** A route names the nodes' own addresses. Outside the trial's network those are the live cluster's, which has the same keys and tokens. The fix of [O902](O902.md) covered only requests over HTTP, and so the Python client.
`send` and its Kafka connector, which the guide recommended for rehearsals, send their events with the Java client, so they had this bug too.

**Fix.** A route that is served through a proxy comes with the run that served it. The client repeats that in its hello (`Greeting`), and the nodes of another run hang up. A halted cluster names a run that no node has.

**Costs.** After a real `abandon-day`, a client that was given only a proxy or an alias must reach that URL once before it goes on. The same holds for one that first connected during a halt.

**What is left.** Released clients do not ask for the run, and a cluster names none before its upgrade is finalized. Two runs that abandoned the same day have the same name.

**Tests.** `RehearsalIT` runs a trial and the live node in turn on one address, and serves the trial's routes to a client of the live one. `OtherNodesTest` has the rule.

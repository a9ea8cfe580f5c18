# L38: `/readyz` was 200 before an emptied node had its counts

**Found by** a model that tested the core under faults, and had not written it.

**How it showed.** Three nodes got new disks in turn, each once the last was ready, as the runbook allows. Each was ready with 2 or 3 of its 960 archives, and 30 of 48 counter shards lost closed days.

**Cause.** Readiness looked only at the controller and the ledgers, and was granted after 30 s whatever was under way.

**Fix.** It also needs every counter copy whole, and the shared files. The 30 s now count from the last byte that the node fetched, so they run out only if what it lacks is not to be had.

**Cost.** An emptied node is ready only after its refill. While a day is lost everywhere, a restarted node takes 30 s.

**Test.** `ReadinessTest`.

# S226: a retired join secret passed for a node, and a refused order revived the first tokens

**Found by** a model that read the manual and the journal.

**How it showed.** By reading, a node would call a server with a retired certificate. And an `abandon-day --no-backup` that was refused had once made the first tokens work.

**Cause.** Only callers' certificates were checked against the roster. The command claimed the cluster before it tried to abandon the day.

**Fix.** A node checks a server's certificate when it connects and before each call. The command tries its order first, and claims only if nothing else is in the way. A new secret that is dated before the one in use now fails, where it had passed for a change.

**Still open.** Clients have no roster, and trust whatever `ca.pem` leads to. Ending a secret for them takes a new authority, or a list of revocations that reaches them by another way than the diverted one.

**Cost.** A comparison of dates for each call between nodes.

**Tests.** `PeerNetworkTest`, with an expected failure for clients, `RevocationsTest`, and `WithholdingIT.emptiedDisksForgetAReplacementAndRepairFindsItAgain`.

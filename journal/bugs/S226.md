# S226: a retired join secret passed for a node, and a refused order revived the first tokens

**Found by** a model that read the manual and the journal.

**How it showed.** By reading, a node would call a server with a retired certificate. And an `abandon-day --no-backup` that was refused had once made the first tokens work.

**Cause.** Only callers' certificates were checked against the roster. The command claimed the cluster before it tried to abandon the day.

**Fix.** A node checks a server's certificate when it connects and before each call. The command tries its order first, and claims only if nothing else is in the way. A new secret that is dated before the one in use now fails, where it had passed for a change.

**Clients** have no roster, and a diverted one can ask no real node. So the retirement is a line of text in `ca.pem`, which the operator hands out again. The commands and both clients obey it. Older clients, browsers and `curl` skip it, and are safe only if they trust an operator's own certificate alone.

| Dropped on paper | Why |
|---|---|
| A new authority, or trusting only the present secret | Every later change would cut off the clients that lack the new file. |
| A revocation list | The authority may not sign one, and OpenSSL then wants one from every later secret too. |
| Name constraints in the authority | The names of older secrets are recorded nowhere. |

**Cost.** A comparison of dates for each call between nodes. The Python client reads the chain through a private attribute of `ssl`, if `ca.pem` has such a line.

**Tests.** `PeerNetworkTest`, `test_retries.py`, `JoinIT`, `RevocationsTest`, and `WithholdingIT.emptiedDisksForgetAReplacementAndRepairFindsItAgain`.

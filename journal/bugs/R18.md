# R18: behind a proxy, `export --follow` ended at the first outage

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** A reverse proxy answered 502 while its node restarted, and the export exited with 1.

**Cause.** Only a node's own 429 and 503 passed for an outage.

**Fix.** So do 502 and 504, in every command.

**Cost.** None.

**Tests.** `ProxyOutageTest`.

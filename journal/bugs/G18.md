# G18: a host with a final dot made a cluster that no command could reach

**Found by** a model that tested the release and had not written it.

**Cause.** TLS forbids the dot in a server's name, and without it the certificate did not match.

**Fix.** `init` and `add-node` drop the dot, and so does every request's URL.

**Tests.** `HostsTest.aFinalDotIsDropped` and `NodeUrlsTest`.

# R19: `close()` aborted what a callback had sent

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** `send(a).thenCompose(v -> send(b))` gave `RETRY` for all of b.

**Cause.** It waited only for what was sent before it.

**Fix.** It also waits for what callbacks send. Other threads' later sends cannot hold it up.

**Cost.** Callbacks that send without end keep `close()` from returning; `abort()` still does.

**Tests.** `HushcountClientTest.closeWaitsForWhatACallbackSends`.

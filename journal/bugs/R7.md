# R7: a producer kept the route of a lost cluster

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** After a total loss and a restore, a running `send` waited for ever.

**Cause.** Client and nodes passed on only higher versions of the route, and the new cluster's begin again.

**Fix.** A node gives its route unless the client has that very version. The client takes an older one after ten such answers in a row, from nodes in
turn. An incarnation in the route would have changed a format that released clients read.

**Cost.** A client that reaches only a node which is behind takes its route, until it hears a newer one.

**Tests.** `HushcountClientTest.aClientGoesOnWithAClusterThatWasMadeAnewAndCountsItsRoutesFromTheStart`.

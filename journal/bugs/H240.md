# H240: one dead node stopped a running connector

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** The node of `--url` died. Events went on through the others until the topic gained a partition, or midnight passed under `--ids-from-content`. Then the connector waited for ever.

**Cause.** The Java client learns the nodes from its route, but HTTP requests knew only the command line's URLs. `export --follow`, every command that waits, and the Python client had the same fault.

| Option | Why not |
|---|---|
| Use the Java client's route | Only ingest tokens may read it, so `export` would gain nothing. |
| A route that lists the nodes | Every command would need a thread to poll it, and the polls would count against an analyst's rate limit. |
| Fail after some minutes | A supervisor would start it again with the same dead URL. |

**Fix.** A caller says which address it dialled, and the answer's header names up to eight nodes (`OtherNodes`, `KnownNodes`). A caller behind a proxy is told nothing unless it is a producer: it may not reach the nodes, and a label need not know their names.
`send` may have no question for a day, so it asks one every 2 s (`NodeWatch`).

**Cost.** That request. Nodes of 4.0.0 name no others. A command cannot tell a cluster that is down from one whose every node was replaced while it was paused, and waits in both cases.

**Tests.** `ConnectorIT.aConnectorAndAnExportOutliveTheOneNodeThatTheyWereGiven`, `KnownNodesTest`, `OtherNodesTest` and `test_a_node_that_fails_is_left_for_one_that_it_had_named`.

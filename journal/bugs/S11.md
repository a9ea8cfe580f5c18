# S11: `send --metrics` served exact totals to anyone

**Found by** a model that reviewed the privacy of the product.

**How it showed.** It listened on any address, with no token and no TLS.

**Cause.** It was left to the operator's network.

**Fix.** It takes only a loopback address, as plain HTTP does on a node, and only tokens that the cluster lets read its own metrics.

**Cost.** Scrapers need a monitor token, and from another machine a proxy with TLS. A revoked token works for up to a minute, or as long as the
cluster is away.

**Tests.** `ConnectorIT.metricsAreForMonitorTokensOnLoopback`. `SchemaRegistryIT` now scrapes with a token.

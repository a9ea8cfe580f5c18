# L48: connectors with different `--where` skipped each other's records

**Found by** a model that tested the clients and limits and had not written them.

**How it showed.** Two connectors without `--group`, one for songs and one for podcasts, counted 500 of 1,000 of each, and committed the rest as skipped.

**Cause.** The default group was the cluster's id alone, so they shared the partitions.

**Fix.** The default group's name also has a digest of the `--where` values. Where it has no offset, it takes the plain group's if 2.0.0 committed that.
Commits now carry a mark, so that a connector without `--where` is not taken for one of 2.0.0.

**Cost.** A changed `--where` reads the topic from its start, or from where 2.0.0 stopped. Kafka's ACLs must allow the longer name. A group that the user
names is still shared by whoever names it.

**Tests.** `ConnectorIT.connectorsWithOtherConditionsEachReadTheWholeTopic` and `aConnectorWithConditionsGoesOnWhereRelease2Stopped`.

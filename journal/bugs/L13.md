# L13: a founder with a new disk began a second cluster

Found by a model that tested replication and had not written it.

**How it showed.** A cluster began with one node and grew to three. The first node's folder was installed again as `init` wrote it. That node
led a cluster of its own with the same id and tokens: a minute published as 300 read 0 there, and 300 events that it acknowledged were never counted.

**Cause.** Without a `roster` file, a node believes the first roster, and asks only the nodes in it. A lone founder asked itself. The real members
called it all the time, and it turned them away as strangers.

**Fix.** The controller's members offer their roster: each of them to a lone founder once a heartbeat, and the leader to silent nodes. A node takes an offer only while it knows no
roster but the first, so a removed node cannot feed one to a member. A lone founder without a `roster` listens for five seconds before it founds.

If no other node reaches it in those seconds it founds, but a copy or a used folder has no permit ([N6](N6.md)). That cluster takes no events, plans no day and answers no read.
At the first offer the node stops and says what happened, since its logs have the real ones' names and terms. A plain mark from `init` would not have done, as the kept copy has it too.

**Cost.** The first start of a one-node cluster takes five seconds longer. A founder that was out of reach must be installed once more.

**Tests.** `RosterOffersTest`, `FoundingTest` and `NewDiskIT`.

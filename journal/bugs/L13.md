# L13: a founder with a new disk began a second cluster

Found by a model that tested replication and had not written it.

**How it showed.** A cluster began with one node and grew to three. The first node's folder was installed again as `init` wrote it. That node
led a cluster of its own with the same id and tokens: a minute published as 300 read 0 there, and 300 events that it acknowledged were never counted.

**Cause.** Without a `roster` file, a node believes the first roster, and asks only the nodes in it. A lone founder asked itself. The real members
called it all the time, and it turned them away as strangers.

**Fix.** The controller's members offer their roster: each of them to a lone founder once a heartbeat, and the leader to silent nodes. A node takes an offer only while it knows no
roster but the first, so a removed node cannot feed one to a member. A lone founder without a `roster` listens for five seconds before it founds.

**What cannot be fixed from inside.** If no other node reaches it in those seconds, its folder and all that it hears are those of a new cluster. It then
founds. At the first offer it stops for good and says what happened, since its logs have the real ones' names and terms. A mark that `init` writes for the first start would
be in the kept copy too, and a time limit would break the runbook for a total loss.

**Cost.** The first start of a one-node cluster takes five seconds longer.

**Tests.** `RosterOffersTest` and `NewDiskIT`.

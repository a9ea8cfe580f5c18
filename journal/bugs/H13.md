# H13: a new disk never found the cluster once its first peers were replaced

Found by a model that tested replication and had not written it.

**How it showed.** Of n1 to n3, the last two had been replaced. n1, installed again as `init` wrote it or with a damaged `roster`, asked n2 and n3 for ever.

**Cause and fix.** Those of [L13](L13.md): the controller's leader now offers its roster to silent nodes, four at a time.

A node with a sound but old `roster` took no offer at first, because it could not tell a new node from a removed one. The roster now lists the removed ids, and
an offer is judged by its caller's certificate. A caller that was added and removed since is trusted as far as the old roster's own members are.

**Cost.** A roster that an earlier release saved has no such list, so its node takes no offer until it has had one of 3.0.0.

**Tests.** `RosterOffersTest`, and `NewDiskIT.anOldFolderFindsTheClusterAfterAllItsPeersWereReplaced`.

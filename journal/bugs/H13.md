# H13: a new disk never found the cluster once its first peers were replaced

Found by a model that tested replication and had not written it.

**How it showed.** Of n1 to n3, the last two had been replaced. n1, installed again as `init` wrote it or with a damaged `roster`, asked n2 and n3 for ever.

**Cause and fix.** Those of [L13](L13.md): the controller's leader now offers its roster to silent nodes, four at a time.

**Left as it is.** A node with a sound but old `roster`, all of whose nodes are gone, takes no offer, because it cannot tell a new node from a removed one. Deleting the file mends it.

**Test.** `RosterOffersTest.theLeaderFindsANodeWhoseFirstPeersAreGone`.

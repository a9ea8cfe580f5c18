# L336: a proxy's 404 made the connector skip a gap

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** Kafka had dropped a group and deleted 50 unread records. A proxy answered the request for the bookmark with its own 404, and the connector succeeded.

**Cause.** Any 404 was taken for a node of 3.0.0, which kept no bookmarks.

**Fix.** A 404 fails the command, and nothing is committed.

**Cost.** The connector needs a cluster of 4.0.0 or later.

**Test.** `ClusterBookmarkTest`.

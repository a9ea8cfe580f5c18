# R23: added partitions got no markers

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** After a topic grew, releases were marked on its old partitions alone for up to five minutes.

**Cause.** The producer answered from its cached metadata.

**Fix.** The brokers are asked for each release, after its rows are stored.

**Cost.** One request a release.

**Tests.** `TopicExportIT.aPartitionThatIsAddedGetsTheNextMarker`.

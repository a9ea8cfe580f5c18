# O43: `/readyz` gave 200 while the node's copy of the controller was stopped

**Found by** a model that read the core, and had not written it.

**How it showed.** A node whose copy of the controller could not start was ready after 33 s. A rolling restart would then have stopped a second copy, and with it the controller.

**Cause.** A node that has waited idly for 30 s counts as ready, so that it serves reads when what it lacks is not to be had ([L38](L38.md)). That covered the controller's copy too.

**Fix.** No wait makes up for that copy. This cannot keep all nodes from being ready, since the view that they need anyway comes from a majority of working copies.
A stopped ledger copy is still covered by the 30 s: all of a shard's copies may be stopped, and their nodes must serve reads.

**Seen** on three processes: 503 for the 60 s that were watched, and 200 a second after the fault was mended.

**Cost.** A balancer sends no reads to such a node.

**Test.** `ReadinessTest.noWaitMakesUpForItsCopyOfTheController`.

# A54: verdict totals shrank and were called complete

**Found by** a model that tested the core, and had not written it.

**How it showed.** 3,300 counted events became 300 with no loss named, after a node's whole folder was put back, and after an added node's folder was installed again. By reading, a deleted day's file did the same.

**Cause.** The count of a node's starts lay in the folder that was lost, and nothing recorded which days had a file.

**Fix.** A node tells the controller's other nodes the number of its start (`StartAnnouncer`), and they keep it (`StartRegister`). One that knows that number from another run shows the loss.
Until half of them have answered, `losses` says that the node has not heard yet. The days that have a file are saved with the losses.

**Rejected.** A file's identity would call every moved folder a loss, and miss a disk image. Placements do not show a node whose shards have moved off since.

**What is left.** Nobody is left to tell if the controller's other nodes went back too, or in a cluster of one. An old folder that is started and stopped cleanly before any peer has answered
can catch up with the count. The two cases with peers are by reading; `aWholeFolderThatWasPutBackIsALossInAClusterOfOne` shows the cluster of one, and is marked `@KnownBug`.

**Cost.** At each start, up to three small calls, each with a synced write. A new file, `ingest/starts`, and an optional field in `ingest/losses`.

**Tests.** `VerdictTotalsTest`.

# A54: verdict totals shrank and were called complete

**Found by** a model that tested the core, and had not written it.

**How it showed.** 3,300 counted events became 300 with no loss named, after a node's whole folder was put back, and after an added node's folder was installed again. By reading, a deleted day's file did the same.

**Cause.** The count of a node's starts lay in the folder that was lost, and nothing recorded which days had a file.

**Fix.** A node tells the controller's other nodes the number of its start (`StartAnnouncer`), and they keep it (`StartRegister`). One that knows that number from another run shows the loss.
Until half of them have answered, `losses` says that the node has not heard yet. The days that have a file are saved with the losses.

**Rejected.** A file's identity would call every moved folder a loss, and miss a disk image. Placements do not show a node whose shards have moved off since.

**Second fix.** That left two cases.

- An old folder that was started and stopped cleanly before any peer answered caught up with the count. Such runs now share one number, until one of them is checked.
- Nobody was left to tell in a cluster of one, or if the controller's other nodes went back too. But copies halt the cluster, and the operator says which they are. A start stays unchecked until then.
  `declare-moved` names no loss, and `abandon-day` names one. On a real cluster of one, 3,300 events became 300: before with no loss named, now with one, and a move named none.

**What is left.** Images of whole disks, in a cluster of one or for all the controller's nodes, that do not halt the cluster, and `declare-moved` on an old copy. No fix is possible: every byte and every file's
identity is what a node that merely stayed down would find, as in [L16](L16.md). `aWholeFolderThatWasPutBackIsALossInAClusterOfOne` shows it, and is marked `@KnownBug`.

**Cost.** At each start, up to three small calls, each with a synced write. A new file, `ingest/starts`, and optional fields in `ingest/losses`.
A node that was down while the controller lost its history names a possible loss, even if its own folder is whole.

**Tests.** `VerdictTotalsTest`.

**The argument, checked** by a model that had not written it. It is L16's, and left out the same snapshots. Those now halt the cluster as copies do ([G2](G2.md)), so `abandon-day` names the loss. The rest is a stated limit.

**In 7.0.0** a producer's [receipt](../receipts.md) halts such a cluster, and the totals of a day whose history was lost name a loss (`ReceiptsIT.aReceiptOverHttpOutlastsARestartAndThenShowsTheRollback`). The expected failure had no outside witness, so no fix could pass it, and it is gone.

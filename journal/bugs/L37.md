# L37: a `data/` that was emptied under a running node was only half refilled

Found by a model that tested the cluster as an operator would, and had not written it.

**How it showed.** The ledgers and counters refilled, and `status --wait` succeeded. But `/v1/verdicts` gave 300 of 3,300 and named no loss. The next day the node could not store the known keys, so its counters stopped without a word.

**Cause.** Several services create their directories, and learn what they have lost, only when the node starts.

**Fix.** The node looks for `data/owner` once a second, and exits if it is gone. Its next start is that of an emptied disk. Mending each service would have left the next one to be forgotten.

**Cost.** Without a service manager, the operator must start the node again. The script that showed the bug has none, so it now does that itself.

**Test.** `NewDiskIT.aNodeWhoseDataIsTakenFromUnderItExitsAndRefillsAtItsNextStart`.

# A212: after a rollback, `latest` went back until the store had answered

**Found by** a model that read the manual against the promises.

**How it showed.** The manual said both that `latest` never goes back and that it can. It was found by reading.

**Cause.** Only the leader's memory knew that releases waited for the store. Readers went by the view, which looked sound.

**Fix.** Each node asks the store after its start, and gives 503 for `latest` until it has an answer, or sees a new release or a new custody of the salt. The leader could instead have logged its doubt. But logging anything before the nodes' first reports hides a node that is one version ahead, which is another sign of a rollback.

**Cost.** While the store is down, a node that restarts refuses `latest` until the next release at most, and after a power cut for as long as releases wait. Reads that name a minute go on.

**Tests.** `StartCheckTest`, `ObjectStoreIT.aSilentStoreHoldsReleasesBackOnlyAfterAPowerCut`.

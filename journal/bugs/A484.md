# A484: the budget was complete while the store was awaited

**Found by** a model that tested backups and recovery, and had not written them.

**How it showed.** A disk from two days before was put back while the store gave 503. The budget gave epsilon 2 for 14.77, and called itself complete. A lost minute was "not published yet".

**Cause.** The budget allowed for a lost history only during a halt, which comes once the store has answered. Only `latest` waited for that answer.

**Fix.** Until a node's `StartCheck` has passed or the cluster halts, it gives 503 for a budget without `to` or beyond its own day, and for a minute after its last release.

**Cost.** Those reads are refused after a restart for as long as `latest` is.

**Tests.** `ControllerBackupTest.nothingIsSaidOfWhatFollowsTheLastReleaseWhileTheStoreIsAwaited`, `ObjectStoreIT.aSilentStoreHoldsReleasesBackOnlyAfterAPowerCut`.

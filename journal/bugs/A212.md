# A212: after a rollback, `latest` goes back until the store has answered

**Found by** a model that read the manual against the promises. It is open.

**Cause.** Only the leader's memory knows that releases wait for the store. Readers go by the view, which looks sound.

**Weighed, and not built.** A new leader could log that its salt is lost before it serves a view. But logging anything before the nodes' first reports hides a node that is one
version ahead, which is another sign of a rollback. Or each node could ask the store itself after its start, and give 503 for `latest` until it has an answer or sees a new salt. That looks sound.

**Test.** `ControllerLeaderTest.noMinuteIsCalledTheLatestUntilTheStoreHasAnswered`, which is expected to fail.

# H36: a late request to halt undid `declare-moved` or `abandon-day`

**Found by** a model that tested the core under faults and had not written it.

**How it showed.** All folders were moved, and one node paused just after its start. The operator answered, the controller changed its leader, and the node resumed. The cluster halted again, which after `abandon-day` cost a further day.

**Cause.** Only the leader's memory knew that the halt was answered, and the request did not say which start it was about.

**Fix.** The controller's state keeps the log index of the last answer. The request carries the log's end as the replica found it at its start, for which it heard every voter. It is ignored if the answer is beyond that end.
A later copy starts from a log that has the answer, so it halts the cluster.

**Cost.** One more field in the controller's state.

**Tests.** `CopiedFoldersTest`, `CopiedFolderTest.aCopyTellsWhatWasLoggedSinceItsStartFromWhatItStartedWith`.

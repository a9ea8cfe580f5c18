# R260: a drained node with `data/` on its own disk could not join again

**Found by** a model that tested 4.0.0, and had not written it.

**How it showed.** With a mount point it exited at every start. With a link it moved the link away, and used the system's disk.

**Cause.** It renamed `data` itself.

**Fix.** It moves the contents to `data/removed-*`. The folder that takes its other files links there.

**Cost.** There are two folders to delete.

**Tests.** `FormerMembersTest`, `JoinIT.aDrainedNodeJoinsAgainOnItsOwnDisk`.

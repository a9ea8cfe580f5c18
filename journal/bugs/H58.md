# H58: a group has no leader if only its leaving member has a move's joint entry (open)

**Found by** the model that worked on [L76](L76.md), in one process on real Ratis. It has not been shown on a cluster.

**How it showed.** The leader died while only the leaving member had the joint entry. The group had no leader in the 40 s that were watched.

**Cause.** Ratis does not let a voter that is leaving stand, and that voter refuses its vote to the shorter logs.

No fix has been tried, and there is no test yet.

# L104: after `declare-lost` in mid-split, a returning node ran the child on the lost history

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** A partition cut off two of a shard's three nodes, which split it unheard by the controller. After `declare-lost` the survivor split off a child of the same id, and one of the two was given a copy.
When that copy came to lead, 290 of 3,000 acknowledged events were counted again, 293 events that no release held were `duplicate`, and releases were withheld.

**Cause.** A rescue removed only the parent's old copies. The old seed went only if its node saw a view in which the child was listed elsewhere, and the node had stalled through that view. Both seeds have the same place in the log, so Raft appended to the wrong one.

**Fix.** The child of a lone survivor inherits its `lastRescue`. Any other node then discards what it has of the child, on disk and in memory, before it first joins, and only once its old copy of the parent has stopped.
A shard does not grow while its split is pending, so no other node can have a seed of the new history.

**Test.** `LedgerServiceTest.norDoesTheChildThatTheySplitOff`, which fails without the fix.

# H89: restarted copies would not fold a finished split, so their shard stopped

**Ended** with folding: [erasing without a leader](N14.md) now leaves every entry in the log, so a split is applied afterwards as usual. `OlderDayTest` and `LogEraserTest` show it for an older format's day. The rest describes 3.0.0.

**Found by** a model that tested the fix of [H79](H79.md), and had not written it. It came with the folds of [N14](N14.md). No event was lost.

**How it showed.** Both followers of a parent were killed between its split and their next snapshot. The leader logged one more entry, and folded after midnight plus the lateness.
With all nodes back, the parent gave no verdicts and nothing was released, for the 130 s that were watched. Its child ran. `declare-lost` ended it.

**Cause.** The fold was the newest copy, so the other two had to fold for an election. A copy folded only a split that the state in its memory had applied, and a restart leaves no such state.

**Fix.** A copy also folds a split if its own node's disk holds the child's seed, or a later snapshot of the child (`RaftHost.isSeeded`). That state is read against its checksums, and its name is synced.
The child's directory alone does not count, since it appears with the order ([H15](H15.md)). Nor does a fold of nothing. A copy that was killed before it seeded gets the state from the child's group, and folds at its next try.

**Why it is safe.** Folding a split gives up one thing: applying it later, which would seed the child on this node.

1. A seed is discarded where the child has state already. So under the new condition, applying the split would have added nothing, and no node loses a copy of the child's state.
2. The disk is then as it is after an ordinary split and the parent's next snapshot, which relies on the same thing.
3. The fold seeds nothing, so a split that was never committed cannot reach a child. If this log holds such a split, the child's state came from another, committed one.
   The log lacks that entry, and so does the fold, which keeps the log's position. It loses an election as the log would.

No rule of the gate or of an election changed.

**Designs that were dropped,** on paper.

- *Fold once the view lists the child.* The controller lists it when one copy has split. The other two could then fold while one disk held the child's listeners.
- *Seed the child from the fold.* The split in this log may be a deposed leader's, and its seed would differ from the others'.

**What is left,** from reading the code. A copy still refuses while its node has no state of the child, and the shard then needs `declare-lost` if too few can fold.
That lasts if the followers died before they applied the split and the leader folded before a controller heard of it, since nothing then starts the child. It also lasts if the child has moved off the node.

**Cost.** Such a fold reads the child's snapshot once. A fold that was refused is tried again after 42 s.

**Tests.** `LedgerMachineTest.aRestartedCopyFoldsASplitWhoseChildIsOnItsNode` fails without the fix. `SeededTest` has what counts as the child's state. `aCopyFoldsASplitThatItHasNotApplied` is expected to fail.
On real processes, the finder's script had stalled in 2 of 2 runs. With the fix it healed in 4 of 4, after 17, 22, 28 and 66 s, and the counts matched the verdicts.
Another tester's slow cold start after a power cut between the copies' snapshots had stalled once without the fix, and healed in 2 of 2 with it.
The first script's controls healed after 22 s (killed 15 s after the split) and 19 s (back before midnight).

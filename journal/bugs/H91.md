# H91: a member that missed a split's order did not count for the child

**Found by** a model that tested the core under random faults, and had not written it. No event was lost in that case. Work on it showed [two losses](L106.md) that take more faults.

**How it showed.** Node A was killed just before a split was ordered. B and C split, and the child acknowledged events. Before the child had left A out, B's disk was emptied, and A and B started.
All nodes ran, but the child said `too few copies are intact`, and every release was withheld. If B dies instead, `declare-dead` fails.
`declare-lost` with C as the survivor ended both cases, and the count was 2,000 of 2,000. Both cases heal if A is killed just after the order.

**Cause.** A node writes a child's `intact` mark when it sees the order, or sees the child appear while it runs ([H15](H15.md)). A did neither, so the gate takes it for a second emptied disk.

**Failed attempts.** A may count only if it cannot have acknowledged anything in the child and forgotten that. Its folder cannot show this. Two rules were tried in the simulation.
Each wrote the mark at a start, and left the gate as it is. Each ended the stall, and lost an acknowledged event where the child now stops.

| A marks a child of which it has no files if | Loses an event that only A and B held, once B is emptied, if |
|---|---|
| Its copy of the parent has a mark | A's directory of the child was deleted, or as below |
| That, and a record outside the child's directory says that this folder has never opened it | A ran with another folder meanwhile, and the original was put back |

In the last case A starts from the very files of a member that was only down. So no rule that reads them alone is safe, including one that looks for the split in the parent's log, or marks the child as it applies that entry.
Only the other nodes can know of the second folder. They note retired files for each group, once their successor has caught up, and a node can acknowledge in the child before it has caught up in the parent.

**Fix.** No note for the whole node was needed, since the parent's group already keeps one. A new folder now skips the child's gate only once it has vouched in the parent, which retires the original there. Otherwise it passes the child's gate, which
retires the original in the child. So the second rule is safe if it waits for the parent's gate: `NewChildren` records, beside the parent's succession number, which children the folder has opened, and believes that only once the parent's
other members have answered and the number is still the same. A mark from that record does not skip the gate, since the disk may be an old image.

**Cost.** A small synced file at each split. A node that restarts within a split opens the child only after its parent's survey. A node that is killed within half a second of its parent's first confirmation has no record yet, and does not count.

**Tests.** `MissedSplitTest`, in simulated time. `aMemberThatWasDownAtTheOrderCounts` shows the fix, and `aMemberThatSawTheOrderCounts` is its control.
`aMemberWhoseCopyOfTheChildWasDeletedDoesNotCount` and `aMemberThatTookPartWithAnotherFolderDoesNotCount` are the two losses, which a fix must not bring.

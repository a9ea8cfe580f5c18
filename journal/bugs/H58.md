# H58: a group had no leader if a move's leaving member had the longest log

**Found by** the model that worked on [L76](L76.md), in one process. A model that tested that fix, and had not written it, showed it on processes, and found the worse case.

**How it showed.** The leader died in mid-move, and its last entry had reached only the leaving member. The group had no leader until the dead one was back. If that one returned without the entry, as after a power cut,
it had none for good: the restarted replicas took their floor from the leaver's log.

**Cause.** Ratis does not let a voter that is leaving stand, nor vote for it, and that voter refuses its vote to shorter logs.

**Fix.** A leaver whose gate is open sees the change reversed, in memory: from the new voters to the old. That has the same majorities, and makes it an ordinary candidate. Voters that see it as leaving lend it a name, as they do for a newcomer,
also if the logs are equal. If it wins, its first entry is the reversed change, and Ratis ends that with the old voters. The move then begins again.

This is as safe as going on. Either end of a change is written only after its leader has committed a joint entry with a majority of both sets. A log that holds the other end, uncommitted, cannot be elected after that.
If the other end was committed, most of its voters refuse the leaver.

Having the leaver lead the move to its end was not chosen: Ratis would need changes to its elections, its commits and its closing. Nor was passing its entries on without an election, which would be a second way into a log.

**Cost.** A move whose leaver is elected is done twice, though the newcomer keeps its copy. A replica that has left asks for pre-votes in vain until it is removed. Two more private members of Ratis are used.

**The model** lets leavers stand, and reverses their first entry.

**Seen** on four processes, with the joint entry delayed to all but the leaver, and the leader killed. Before, the ledger counted nothing in 30 s. After, all events were counted in 3 s and published, and the move ended once the node was back.

**Tests.** `LeaderlessMoveTest`, on Ratis and on the model. [H64](H64.md) is the twin for a newcomer.

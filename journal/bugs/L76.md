# L76: an election in mid-move can give a group two leaders (open)

**Found by** a model that reviewed the fix of [H56](H56.md) against Ratis's code, and had written neither. 2.0.0 has it too.

**How it showed.** A ledger moved from {a, b, c} to {a, b, d}. Delays let only a and d get the joint entry, and one of them was elected. The network then split {a, d} from {b, c}, and both sides acknowledged events.
In two runs, 34 and 46 events that were `counted` were in no release, and `status` showed nothing. Without the election nothing was lost.

**Cause.** The first entry of a new leader of Ratis 3.3.0 holds only the new members, even if the joint entry is not committed. That is safe only if each old majority meets each new one, and `Membership.stepTowards`
swaps a member in one change. The simulation's model of Raft waits for the commit, so it cannot show this.

**Ways to fix it.** Change one voter at a time, or keep both sets in a new leader's first entry. Neither has landed, since a change to consensus needs the soak test and a tester first.

**Test.** `MembershipTest` shows the step that allows it, and is expected to fail. No test brings the loss itself about.

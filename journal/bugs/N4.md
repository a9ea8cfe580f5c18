# N4: after a move of one node at a time, the old folders still vouched

**Found by** a model that tested the privacy promises and had not written the code.

**How it showed.** All three nodes were moved by the runbook, and later started from their old places. A minute was published again under the same noise.

**Cause.** A copy took over, and nothing retired its original.

**Fix.** Each witness keeps how often every node's witness was adopted. Before a copy vouches, the others record its new generation. So of any two originals, the one that was moved later knows that
the other is retired, and the cluster halts.

**Two holes that a model found in this fix.** With two members, one witness was enough to vouch, so nobody knew that the last original was retired. It now takes a majority, and
a cluster of two needs `declare-moved` for each move, as before. And a move of `data/` alone retired nothing. Its mark now records its own identity, and a witness that finds a copy names it anew.

**What is left.** Folders that were all copied at once, with `declare-moved`, never hear of their successors. If they run again, they cannot be told from a power cut.

**Cost.** Two rounds to the controller's nodes for each adoption.

**Tests.** `ControllerLeaderTest.foldersThatWereMovedAwayFromOneAtATimeDoNotVouchAgain`, `ofTwoMembersOneDoesNotSpeakForBothSinceNobodyWouldKnowThatItIsRetired`. `WitnessTest`: `itCeasesToVouchOnceItHearsOfASuccessor`,
`itFollowsDataThatIsMovedAndNoLongerVouchesForTheOriginal`.

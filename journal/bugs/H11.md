# H11: an unreachable newcomer and one dead node stopped the controller

**Found by** a model that tested the runbooks and had not written them.

**How it showed.** Three nodes grew to five, with one newcomer's port closed, and an old node died. Nothing was published, and no order was taken.

**Cause.** Each release needed witnesses from most of the planned members, although the newcomer had no vote yet.

**Fix.** The planned members are asked only once the log's voters include the newcomers. Before the move ends, they must hold the newest minute and vouch.

**Cost.** None.

**Test.** `ControllerLeaderTest.aNewcomerWithoutAVoteIsNotNeededAsAWitness`.

# H81: a restarted replica kept a floor that only a dead leader had reached

**Found by** a model that tested the core, and saw it once.

**How it showed.** A follower restarted while its leader alone held the newest entry, and the leader then died. The follower said `catching up` for good, and voted for nobody. With three voters `declare-dead` did not help.
With five, two such followers stopped the group. Restarting them again was the way out.

**Cause.** A floor falls when a later survey finds a lower one. While the leader is silent, that holds only once the others have moved to a later term, and the gate moved them only if it had no floor at all.

**Fix.** It also does so if no answer reaches its floor. The new floor is the one that a further restart would find. A replica that some answer can bring up to its floor deposes nobody.

**Cost.** One more election, if that leader was only cut off from this replica.

**Test.** `UnreachableFloorTest`, on Ratis and on the model. It was not run on processes.

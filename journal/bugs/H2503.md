# H2503: one node that could not reach the store stopped all releases

**Found by** a model that tested the operator's tools of 6.0.0.

**How it showed.** The controller's leader lacked `store-credentials`. No release came for 130 s, and the lead stayed.

**Cause.** Only the leader writes marks, and it never handed over for that.

**Fix.** After 4 s the leader asks the controller's other members to make the very request that the release waits for (`StoreScouts`). It hands over to one that got through, if it still waits 4 s later.

**Rejected.** Handing over blindly would change the leader all through an outage of the store, and each change ends a `skip-store-check`.

**Cost.** That release is about 10 s late. A node of 6.0.0 cannot be asked, and so is not chosen.

**Tests.** `ControllerLeaderTest.aLeaderThatCannotReachTheStoreHandsOverOnlyToANodeThatCan` and `ObjectStoreIT.aLeaderWithoutTheKeysHandsOverToANodeThatHasThem`.

# S9: a revoked token worked on a node that was cut off

**Found by** a model that compared the promises. One that tested the runbooks showed it on real processes.

**How it showed.** The node served counts to the token for as long as the cut lasted.

**Cause.** Tokens were checked against the node's view, however old.

**Fix.** A view that has not been [confirmed](L19.md) for 60 s admits a token only to `/metrics` and the node's account of itself. Other requests get 503.

**Cost.** Published minutes could be read for as long as the controller was down, and now for 50 to 60 s. A node cannot tell a controller that is down from one that has revoked a token
without it, so the two promises exclude each other, and the one that guards access was kept.

**Test.** `HealthTest.aNodeThatIsCutOffForAMinuteTakesTokensOnlyForItsOwnAccount`.

# BK1: `recover` offered to give up a healthy controller

**What happened.** A node was stopped while the join secret changed. On its machine, `admin recover --node` said that the other two did not answer, and offered `declare-controller-lost`, which costs the day. They were running and publishing.

**Cause.** The roll call took every failed call for silence, also one that the node had refused.

**Fix.** If a node refuses the folder's certificate or release, or the TLS handshake fails, the command says so and offers no order.

**Test.** `JoinIT.revokingANodeEndsTheSecretThatItKnew`, `RecoverIT.aPowerCutThatOneNodeDoesNotSurviveNeedsNoControllerAndNoToken`.

# A question to one node went to another

**Found by** `OverloadIT`, in CI. No release had it.

**How it showed.** With one node of three paused, the flood's refusals stopped.

**Cause.** Commands had learnt to go on to the nodes that the cluster names, and so had each `Api` that stands for one node. A 429 moved it on, until all producers waited at the paused node. A node's metrics or readiness could have come from another in the same way.

**Fix.** `Api.ofNode` learns of no other node. `LocalCluster` and the benchmarks' `Nodes` use it.

**Tests.** `KnownNodesTest.noOtherNodeAnswersAQuestionToOne`, and `OverloadIT`, unchanged.

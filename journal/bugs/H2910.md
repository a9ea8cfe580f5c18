# H2910: a node that returned after `declare-lost` mixed two histories, and halted the cluster

**Found by** seed 8 of `LastResortTest`, once a change to the client had shifted its timing. It has not been shown on real processes.

**How it showed.** A written-off node came back, and the controller gave it the shard again at its first report. The survivor's group took it in within milliseconds, before it had heard of the order and removed its old copy.
That copy applied the survivor's entries to its own history, and failed its audit, which costs the rest of the day.

**Cause.** Only the returning node knew that its copy had to go, and nothing waited for that.

**Fix.** `Planner` begins no move of a rescued shard to a node that still reports a copy of it.

**Cost.** The move begins a heartbeat later.

**Tests.** `WritingOffTest.aNodeThatReturnsGetsTheShardAgainOnlyOnceItsWrittenOffCopyIsGone`, and that seed.

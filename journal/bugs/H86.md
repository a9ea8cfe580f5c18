# H86: new counter shards were put on silent nodes

**Found by** a model that read the code. Another one showed it and fixed it.

**Cause.** When a day's plan added shards, they were spread over all nodes of the roster. A shard with two copies on dead nodes holds up its day's releases until it is repaired, and a new leader waits 60 s before that.

**Fix.** They go to nodes that report. A leader that has yet to hear from a node avoids it if it holds no counter shard. Silent nodes are used only to reach three copies.

**Cost.** Shards move to such a node once it is back.

**What is left.** Shards that a restored day adds are still spread over all nodes, and repaired as before. The pause of 80 s that led here was not shown again on real nodes.

**Test.** `CounterPlannerTest.newShardsGoToNoNodeThatIsSilentOrThatANewLeaderHasYetToHear`, which also shows that the plain spread uses dead nodes.

# H111: a move and a node with an old view handed a lead back and forth

**How it showed.** `bench/run simulate --ordeals --seed 47` at b16dd480. A node was cut off from the controller's leader while a shard moved. The shard's leaving leader
handed it the lead without asking. It removed the newcomer, which its old placement did not name, and handed the lead back. Once its lease had ended, it held the lead for 20 s at a time and took no events. Nothing was lost.

**A wrong guess.** We first meant to change no members without the lease. But the log shows the move undone two seconds after the cut, with 28 s of the lease left. That rule would also have kept groups from leaving out a dead member while there is no controller.

**Fix.** A leader removes a voter that its placement does not name only if the controller has confirmed that placement during the leader's term. A leaving leader whose lead comes back asks
the others who can take it, as the leader of a large shard always does. `PlacementReconcilerTest` has a test for each.

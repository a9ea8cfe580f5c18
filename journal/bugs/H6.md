# H6: a leader with a full disk kept its shard while a healthy copy rested

**Found by** a model that tested the cluster under strain, and had not written it.

**How it showed.** Two disks dipped into their reserve in turn. By the sixth turn events waited 67 s.

**Cause.** A node that has given a lead away rests ever longer, so that busy nodes do not pass shards to and fro. It rested also when the asker could take no events at all.

**Fix.** A leader without disk or lease asks only whether the other can take events and has kept up.

**Cost.** None: a node without disk or lease never accepts, so nothing goes to and fro.

**Test.** `PlacementReconcilerTest.aLeaderThatTakesNoEventsHandsOverEvenToANodeThatRests`.

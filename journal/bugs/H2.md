# H2: one cut link, to the controller's leader, stopped a shard

**Found by** a model that tested replication across cut links, and had not written it.

**How it showed.** A node that could not reach the controller's leader kept its shard, never learned the next day's plan, and gave `retry` from midnight on.

**Cause.** A leader with an old view had no reason to hand over. The lease ([L19](L19.md)) gave it one, but it offered the lead only to the copies that decided *in its old view*,
and the only such copy was at the other end of the cut.

**Fix.** It asks every member, and each says for itself whether it only stores.

**Cost.** The shard gives `retry` from the end of the lease until the hand-over.

**Test.** `PlacementReconcilerTest.aLeaderWithAnOldViewHandsOverToACopyThatHasLoadedSince`.

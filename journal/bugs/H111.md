# H111: a move and a stale node hand a lead back and forth

**Open.** `bench/run simulate --ordeals --seed 47` shows it at b16dd480. Later commits pass that seed only because they order fewer splits. No promise but recovery was violated.

A node is cut off from the controller's leader, and has an old view. A shard's leaving leader hands it the lead without asking whether it holds a lease. It undoes the move by its old placement, takes no events, and hands the lead back.

The fix to try: `Leads.tend` changes no members without the lease, and a leaving leader of a small shard uses `standDown` too (`PlacementReconciler.awaitsWarmHeir`).

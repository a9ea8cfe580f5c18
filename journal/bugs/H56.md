# H56: a leader that finished another's move could not take the leaver back

**Found by** the soak test's rounds of lasting faults, in each of two runs of seed 7101: a move never ended, though its newcomer had caught up.

**Cause.** A leader that is elected while the members change makes appenders for the old and the new ones. Its first entry ends the change, but Ratis removes the leavers' appenders only where
the leader began the change itself. Adding such a node again then fails at once, since it would have two, and goes on failing for the rest of the term.

**Fix.** An appender whose node was no longer a member removed itself. The fix of [L76](L76.md) has replaced that: Ratis now ends an inherited change as it ends its own.

**Cost.** None.

**Test.** `InheritedChangeTest`. Without the fix it failed in one of two runs, probably since a further election hides the bug. It was not brought about on a cluster of processes.

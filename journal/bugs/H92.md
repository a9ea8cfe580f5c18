# H92: a storing copy offered the lead only to a member whose disk hung

**Found by** seed 33 of the simulation's ordeals, after another change had shifted its timing. One node's disk hung, a second restarted, and their ledger stayed without a leader that decides.

**Cause.** The storing copy won the election, and must pass the lead on. The model of Raft always chose the first member that answered heartbeats, which one with a hung disk does. The product takes whichever says first that it
could lead, and did not look at that member's disk either, so there it took luck to get out.

**Fix.** The product offers the lead to no member that says that it is stuck. The model prefers one that has the committed entries.

**Test.** `OrdealsTest`, whose seeds are unchanged. The product's side was found by reading, and has no test of its own.

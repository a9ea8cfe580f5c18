# H1: a leader that nobody could dial kept its lead

Found by a model that checked clients' records under faults, and had not written the code.

**How it showed.** Packets to one node's peer port were dropped, while its own calls were answered. As the controller's leader it got no report, so nothing was published. As a ledger's, it got no forwarded events.

**Cause.** All of Raft's calls go from the leader to its followers, so nothing deposed it.

**Fix.** A follower answers its leader's roll call with a call of its own. A leader that has had none through four roll calls, which enough others answered to elect one of themselves, hands over. The new leader cannot reach it, and leaves it out.
No time-out of the call matters, so a busy leader is not accused.

**Cost.** One more small call from each follower every 2.1 s. The fault costs about ten seconds. Such a node can win a later election, and then gives way again.

**Test.** `MembersTest.aLeaderThatNobodyCanCallHandsOver`.

# H9: a leader that was told to store during a move kept its lead

Found by a model that tested replication and had not written it.

**How it showed.** A leader's memory filled while a newcomer's copy was stuck. It unloaded but stayed elected, so the shard gave no verdicts for as long as the move lasted.

**Cause and fix.** Those of [H8](H8.md): Ratis refuses a hand-over during a change of members, and a hand-over now calls the change off.

**Cost.** A hand-over during a move takes about two seconds longer than at other times.

**Test.** `MembersTest.aLeaderThatIsToldToStoreDuringAStuckMoveHandsOver`.

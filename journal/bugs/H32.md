# H32: a hand-over put off leaving a dead member out

**Found by** seed 20 of the simulation, after a change that shifted its timing.

**How it showed.** A node died, and a peer restarted 20 s later. One shard had not yet left the dead node out, and waited for the operator.

**Cause.** The leader times a member's silence. The shard's preferred leader had loaded meanwhile and got the lead back, so the 14 s began again.

**Fix.** The lead does not go back while a voter is silent. A slow leader still hands over.

**Test.** `PlacementReconcilerTest.theLeadDoesNotGoBackWhileAVoterIsSilent`.

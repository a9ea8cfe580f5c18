# O41: a new leader said that no release is withheld

**Found by** the model that fixed [H21](H21.md), once, in `WithholdingIT` on a starved machine.

**How it showed.** The controller changed its leader during `abandon-day`, which was refused with "No release is being withheld".

**Cause.** A leader counts its 3 s of withholding from its own start.

**Fix.** Until a new leader has seen the releases on time, or has waited those 3 s, `abandon-day` gets 503, and the command asks again. `status` still names the withheld release only after the 3 s.

**Test.** `ControllerLeaderTest.aNewLeaderDoesNotDenyWithholdingBeforeItHasSeenAReleaseOnTime`. It was not staged on a cluster.

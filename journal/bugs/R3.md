# R3: streams within the limit were cut at a release

**Found by** a model that took the documented limits to their ends and had not written the code.


**How it showed.** Of 60 streams with rows, 45 were cut at each release of 35,000 rows.

**Cause.** All wanted their memory at once, and one that had waited 3 s was refused in mid-answer.

**Fix.** A stream that has been admitted waits for its memory and its turn, and sends heartbeats meanwhile.

**Test.** `CrowdedNodeIT.asManyStreamsAsAreAllowedEachGetAWholeRelease`.

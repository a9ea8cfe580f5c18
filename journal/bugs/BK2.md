# BK2: objects that were deleted from the store went unnoticed

**What happened.** A piece of a closed day's archive was deleted. `status` showed no problem and the piece was not sent again, so a total loss would have lost that day. The same held for any piece of the open day's log but the last.

**Cause.** A closed day's pieces were looked for only just before it left the nodes.

**Fix.** The leader checks one closed day a minute, in turn, and sends again what is missing. A log's pieces are listed with each release, which takes as many requests as looking for the last one did.

**Test.** `ObjectStoreIT.theMorningOutlivesEveryMachine`, `DeletedPiecesTest`.

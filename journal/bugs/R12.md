# R12: a stream on a cut-off node sent heartbeats for ever

**Found by** a model that recorded clients under faults and had not written the code.

**How it showed.** Six minutes were published elsewhere, while a cut-off or drained node sent its reader only heartbeats.

**Cause.** The stream waited on the node's own view, and never asked whether that was fresh.

**Fix.** Each heartbeat follows a fresh view. Without one the stream breaks, and its reader resumes on another node.

**Cost.** While the controller is down, streams that wait for the next release break on every node.

**Test.** `DownloadTest.aStreamBreaksOnceItsNodeCanHearOfNoRelease`.

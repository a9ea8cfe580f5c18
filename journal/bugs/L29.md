# L29: `abandon-day` after a power cut lost the whole day

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** Power failed in the seconds between a release and its checkpoint, some nodes stayed away, and the day was abandoned. Every minute of it then gave 503,
though a running node had all but the last on disk. It happened also when no disk was lost, and one node only booted late.

**Cause.** The day was closed with the newest publication, the only digests that the controller kept, and a copy serves a day only if it reaches them. The order waited
20 s for the counters to save, and then gave up the ledgers that held the rows.

**Fix.** The order is refused while the last release is unsaved and its ledgers only wait for a silent node: `declare-dead`, or that node's return, then loses nothing.
If a ledger has lost its majority, the day ends at the newest earlier publication that the surviving copies have (`Savepoints`), and the order says so.
It also waits for copies that are still reading their checkpoints.

**Second fix.** The releases that were cut off stayed unreadable when their nodes returned, since their digests were gone. The day's record now keeps its old end. A node whose file reaches it hands that to the shard's holders,
also if the shard has moved away meanwhile. Once two holders of every shard have it, the day gets its end back (`CutOffEnds`). The same holds for a day that a restore has [cut back](L210.md).

**Rejected.** Giving the end back as soon as one node has it would need no handover. But the shorter archives then stop serving, so that node's second death would cost the whole day.

**Cost.** The controller keeps two more publications, and one for each day that is cut back. Its leader asks about such a day every 5 s. Until a node returns, those minutes give 404 or 503, and streams pass them.
A node that has been removed gives nothing back, and an abandonment below level 5 keeps no digests.

**Tests.** `SavepointsTest`, and `HandoverTest.anEndThatWasCutOffReachesTheHoldersOnceItsNodeIsBack`.

# L29: `abandon-day` after a power cut lost the whole day

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** Power failed in the seconds between a release and its checkpoint, some nodes stayed away, and the day was abandoned. Every minute of it then gave 503,
though a running node had all but the last on disk. It happened also when no disk was lost, and one node only booted late.

**Cause.** The day was closed with the newest publication, the only digests that the controller kept, and a copy serves a day only if it reaches them. The order waited
20 s for the counters to save, and then gave up the ledgers that held the rows.

**Fix.** The order is refused while the last release is unsaved and its ledgers only wait for a silent node: `declare-dead`, or that node's return, then loses nothing.
If a ledger has lost its majority, the day ends at the newest earlier publication that the surviving copies have (`Savepoints`), and the order says so.
It also waits for copies that are still reading their checkpoints.

**Cost.** The controller keeps two more publications. In the second case the unsaved releases give 404 or 503, also if a lost node that had them returns; a backup can still bring them back.

**Tests.** `SavepointsTest`.

# N3254: listeners can stay in memory 30 s past their erasure

**Found by** a model that [read the speed work](../privacy-review-7.md). It has not been shown on a cluster. **It is open, and has no test.**

**Cause.** `HeadStart` holds slots before a node's first view, and `Inheritances` holds them for a child that may never load. Both let go after 30 s, and neither looks at the horizon meanwhile. Files are erased on time.

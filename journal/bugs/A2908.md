# A2908: an export went on in another cluster's tables

**Found by** a model tester of 6.0.0. `daily` kept a practice cluster's 900 where the real one had published 200.

**Cause and fix.** See [A2806](A2806.md). The schema stores the cluster's id. One of 6.0.0 has none, so up to 1,000 of its newest counts must equal the cluster's.

**Test.** `FollowingTest.anotherClustersExportChangesNothing`, and `UpgradeTest`. Its script and control pass.

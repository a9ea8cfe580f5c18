# O902: a halted rehearsal ended the live cluster's tokens

**Found by** a model that tested 5.0.0, and had not written it.

**How it showed.** A trial started on copies, halted, and its operator revoked the producers' token there. The live cluster revoked it too.

**Cause.** Copies keep the live cluster's name as the store's writer until the day is abandoned. Each chore decided for itself whether a halt stops it, and the one for revocations did not.

**Fix.** `ContinuousBackup.mayWrite` decides for all chores: a halted cluster only reads. `status` says so, and a revocation during a halt holds, but fails with the warning that a recovery would undo it.

**Test.** The end of `ObjectStoreIT.aRevokedTokenEndsAgainWithoutARestore`.

## A rehearsal's producers

By reading, a producer that reached a trial through a proxy was told the nodes' addresses, which outside the trial's network are the live cluster's. After a 503 its events went on there, with a token that works in both.

A halted cluster now names no nodes through a proxy. Any other adds `Hushcount-Run`, the first minute of its ledgers, which `send` and the Python client repeat to the named nodes. A node of another run gives 503, so the producer returns to its proxy.
Naming no nodes after any abandonment would have needed no header, but would have cost real clusters' producers their way round a dead proxy for good.

**What is left.** Older clients do not repeat the header, and the Java client got its own fix in [O1072](O1072.md). Two runs that abandoned the same day have the same first minute. This was not run with two real clusters.

**Tests.** `OtherNodesTest.theLiveNodesRefuseAProducerThatARehearsalHasNamedThemTo`, `KnownNodesTest.onlyTheNodesThatAProxyNamedAreToldItsRun` and `test_a_rehearsals_events_do_not_go_on_at_the_live_nodes`.

**In 7.0.0** each recovery draws a random number for its run (`Calendar.namingNewRun`), so two on one day differ. That holds from `finalize` on. The test is `ControllerLeaderTest.twoRecoveriesOfOneDayAreTwoRuns`.
Clients before 6.0.0 remain: their route must name the nodes' addresses, and they repeat nothing that a live node could refuse. A rehearsal could only refuse them altogether, and it cannot tell itself from a real recovery.

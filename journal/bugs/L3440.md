# L3440: a running connector did not notice that its cluster had been restored

**Found by** reading, as a lead of 7.0.0's first fixes.

**Cause.** The connector asked for the cluster's run once. If a restored cluster took the former's addresses, it went on from its own position, and saved that over the restored bookmark. So the records between the backup and the loss were never sent again.

**Fix.** It asks before each save of its bookmark, which is every 10 s. If the run is another, it saves nothing and returns to that run's bookmark, as a restarted connector does. It saves nothing while the cluster is halted either.

**Cost.** One more small request in 10 s.

**Tests.** `CommitReasonsTest.aRunningConnectorSendsARestoredClusterWhatItsBookmarkLacks`, `ClusterBookmarkTest.whatWasSentToOneRunNeverMovesTheBookmarkOfTheNext`. It was not tried on a real restore.

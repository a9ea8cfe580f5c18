# A2307: after a total loss the tables lacked an hour that the cluster had

**Found by** a model tester of 6.0.0. A day that the cluster had up to 06:45 ended at 05:59.

**Cause and fix.** See [A2806](A2806.md). The outline names the day's last minute, and a period that reaches to another is copied again.

**Test.** `FollowingTest.aDayThatLosesItsEndIsCopiedUpToWhatTheClusterHasOnceThatIsCertain`. Its script and control pass.

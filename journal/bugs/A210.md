# A210: events that were sent again after a restore counted twice

**Found by** a model that tested backups and the object store, and had not written them.

**How it showed.** Every machine was lost at 23:57. After `restore` and `begin` at 00:10, 5,000 of 5,000 resent events got `counted`, and both days held them.

**Cause.** Only an abandonment gave the ledgers an earliest time. The new ones knew no ids, and took events as far back as the lateness.

**Fix.** After a restore, `begin` replaces the ledgers, which are still empty, by ones for which earlier days are late. Setting that time when the cluster is created would have been simpler, but a first start from a join secret would then have refused yesterday's backlog.

**Cost.** Yesterday's events that the lost cluster never saw are `late` too.

**Tests.** `ClosedDayTest.yesterdaysEventsAreLateForAClusterThatBeginsAfterARestore`.

# A2806: the PostgreSQL export copied once what can change

**Found by** a model tester of 6.0.0.

**How it showed.** After a failover behind PgBouncer, the new primary lacked the commit of midnight. The export went on from its place in memory, and that day was missing for good. Eleven other bugs have the same cause, and their files point here.

**Cause.** The export walked the stream of releases once, and each kind of later change had its own rule for copying again. It guessed causes from the statuses 400, 404 and 503.

**Fix.** `GET /v1/days` outlines what the cluster has: its id, and each day's first and last minute and keys. Every step locks the cursor, fetches that outline and compares it with `hushcount_periods`. Nothing is kept between steps.
A day that the cluster can give becomes equal to the cluster's, and one that it has deleted or lost stays as it is. The export asks only for what the outline offers, so any refusal is a failure. Refusals have types, which the file exports read too.

To delete the days that the cluster has lost would have made the tables equal in every case, but they may be the last copy. A day's key is not stored, since it never changes and the outline has it.
Schemas of 6.0.0 are changed in place, and their days copied again once. The export of 6.0.0 can still write to them. The first try named a new column `first_minute`, which made one of its queries ambiguous; a run of the two programs in turn showed that.

**Cost.** The export needs nodes of 7.0.0. Each step makes one more small request, and each period one or two fewer rankings.

**Tests.** `FollowingTest` has a case for each bug and a seeded property against a staged cluster. `PostgresFollowsIT` is the same property on real processes, and `UpgradeTest` starts from a dump of 6.0.0's schema.
They are written against the new `Source`, so they cannot run on 6.0.0, where the scripts show the bugs. The scripts and their controls pass.

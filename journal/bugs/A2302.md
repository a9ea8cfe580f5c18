# A2302: an expired incident turned old rows from `incomplete` to `good`

**Found by** a model tester of 6.0.0. The cluster forgot an incident with its day, and the export then deleted its own copy.

**Cause and fix.** See [A2806](A2806.md). `IncidentCopy` keeps an incident on the days of which the tables hold more than the cluster. So on those days it can no longer be taken back, except in `incident_rows`.

**Test.** `FollowingTest.anExpiredDayKeepsItsRowsAndMarksAndOneThatWasNeverCopiedNeedsALaterStart`. Its script and control pass.

# O2309: after a change of the key, the export committed every minute without a row

**Found by** a model tester of 6.0.0. The cursor stayed fresh, and `latest` kept the old totals.

**Cause and fix.** See [A2806](A2806.md). It copies the days that had the key, empties `latest`, and fails with the reason. Once the key is back, it passes the days without it.

**Test.** `FollowingTest.anExportStopsWhereItsKeyEndsAndPassesDaysWithoutItOnceItIsBack`. Its script and control pass.

# A2311: days that were imported after the export had started were never copied

**Found by** a model tester of 6.0.0. `daily`, `hourly` and `label_daily` had a silent gap, and another run with `--from` changed nothing.

**Cause and fix.** See [A2201](A2201.md) for the stream, and [A2806](A2806.md) for the export, which now copies any day that arrives behind its cursor.

**Test.** `FollowingTest.aDayThatIsImportedBehindTheCursorArrives`. Its script and control pass.

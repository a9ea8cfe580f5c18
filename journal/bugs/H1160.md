# H1160: `status` looked healthy for the rest of an abandoned day

**Found by** [following the backups guide](../manual-6.md) through a total loss.

**How it showed.** After `admin recover` had abandoned the day, `status` printed three nodes that were `up`, and no problem.
Only the output of the order had said that producers get `retry` until midnight, so the next person on call saw no cause.

**Cause.** No release is overdue while the cluster waits for midnight, so nothing is withheld, and no problem covered that wait.

**Fix.** `status` lists it as a problem, with the time at which counting resumes. `status --wait` still succeeds, since any node may be stopped.
A new field would have broken the commands of 5.0.0, which refuse unknown ones.

**Test.** `ControllerLeaderTest.theStatusNamesAnAbandonedDayUntilCountingResumes`.

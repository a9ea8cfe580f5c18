# A1: a restore gave a lost morning other counts

**Found by** a model that tested the backups and had not written them.

**How it showed.** After a total loss and a restore, a minute that had been published as 5,221 read -29, with status 200.

**Cause.** Only `Schedule.firstMinute` said where the new cluster began, and restoring an earlier day moved it back. The minutes from midnight to the
new start then passed for published, and the counters gave zero plus noise.

**Fix.** Each `Day` has its own first minute, which reads, the stream, the caps' planner and backups use. Days of older formats get it from the
schedule or the origin.

**Left.** A cluster of 2.0.0 that restored and then abandoned that day has lost the true first minute, and the upgrade cannot find it again.

**Cost.** None.

**Tests.** `ClosedDayTest`: `theMinutesBeforeASuccessorBeganStayUnpublishedThroughEveryRestore`, and one for a plan of format 2.

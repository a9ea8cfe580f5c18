# A1: a restore gave a lost morning other counts

**Found by** a model that tested the backups and had not written them.

**How it showed.** After a total loss and a restore, a minute that had been published as 5,221 read -29, with status 200.

**Cause.** Only `Schedule.firstMinute` said where the new cluster began, and restoring an earlier day moved it back. The minutes from midnight to the
new start then passed for published, and the counters gave zero plus noise.

**Fix.** Each `Day` has its own first minute, which reads, the stream, the caps' planner and backups use. Days of older formats get it from the
schedule or the origin.

A cluster of 2.0.0 that restored and then abandoned that day has neither. But each counter's archive records the origin that it was counted in, so the controller's leader
asks for it, for every day before the present origin (`FirstMinutes`). Until an archive has answered, in the first seconds after the upgrade, such a day reads as it did under 2.0.0.

**Cost.** None.

**Tests.** `ClosedDayTest`: `theMinutesBeforeASuccessorBeganStayUnpublishedThroughEveryRestore`, and one for a plan of format 2. `FirstMinutesTest`.

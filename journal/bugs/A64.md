# A64: days that a lost cluster ran beside the new one were called abandoned

**Found by** a model that tested the fixes of [A61](A61.md) and [O36](O36.md), and had not written them.

**How it showed.** A new cluster waited while the lost one ran on for two days. After `abandon-day`, those days gave 404 and `published: false`, until a second restore brought them back.

**Cause.** A restore put only the days before the new cluster's first in doubt.

**Fix.** A cluster that has not begun doubts all days before the backup's, also if it has been given an earlier backup first.
If the lost cluster began on the new one's first day, the history's first minute moves back to that start, or to midnight if the backup no longer shows it. On real processes such a minute gave 404 before, and gives 503 now, until its day is restored.

**Cost.** Where midnight stands in, the minutes before the true start give 503 until `give-up-days`.

**Tests.** `ControllerBackupTest.theDaysThatTheLostClusterRanBesideTheNewOneStayInDoubt` and the two after it.

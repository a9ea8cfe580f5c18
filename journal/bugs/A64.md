# A64: days that a lost cluster ran beside the new one were called abandoned (partly fixed)

**Found by** a model that tested the fixes of [A61](A61.md) and [O36](O36.md), and had not written them.

**How it showed.** A new cluster waited while the lost one ran on for two days. After `abandon-day`, those days gave 404 and `published: false`, until a second restore brought them back.

**Cause.** A restore put only the days before the new cluster's first in doubt.

**Fix.** A cluster that has not begun doubts all days before the backup's. If the lost cluster itself began on the new one's first day, its minutes before that start are still called never published. The finder's script has that case, and still shows it.

**Test.** `ControllerBackupTest.theDaysThatTheLostClusterRanBesideTheNewOneStayInDoubt`.

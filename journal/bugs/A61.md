# A61: restoring an expired day made the expired days after it "abandoned"

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** The retention was lifted and 6 March restored. 7 and 8 March went from 410 to `published: false`, and sums and exports left them out without failing. A restore of the whole folder did the same while it ran.

**Cause.** The restore moved the first retained day back, and put the erased days behind it in no doubt.

**Fix.** They join the days that a backup may hold. They give 503, and `status` names them, until they are restored or `give-up-days` is run.

**Cost.** Until then, reads that cross them fail and a dead node's drain waits. The days in doubt are one range, so an abandoned day's end within it gives 503 too.

**Test.** `ClosedDayTest.restoringAnErasedDayPutsTheErasedOnesAfterItInDoubt`.

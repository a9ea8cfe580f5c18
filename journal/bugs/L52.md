# L52: a drain deleted what a restore had just put back

**Found by** a model that followed the runbook and had not written the code.

**How it showed.** In two runs of four, a drain began beside a restore. Both exited with 0, and a day gave 503. The backup still had it.

**Cause.** The restore gave an archive to any one holder, also one that was leaving. That one was dropped on a report from before it had the archive.

**Fix.** The archive goes to a holder that stays. If a newer view says that this one leaves after all, it goes to another.

**Test.** `BackupsTest.aRestoreDoesNotEndWithACopyThatIsLeaving`.

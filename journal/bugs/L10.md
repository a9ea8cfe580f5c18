# L10: a lost controller's survivor refused a backed-up day

**Found by** a model that followed the runbook and had not written it.

**How it showed.** After `declare-controller-lost`, `restore` said that the cluster had other releases, and the day's last ten minutes gave 404.

**Cause.** The backup had to end within what the cluster knew to be lost. A survivor that had been off knows only that something was.

**Fix.** A backup with the same plan and a later end is taken if the cluster lost anything after its own last release of that day.

**Cost.** None.

**Tests.** `ClosedDayTest.theSurvivorOfALostControllerTakesTheEndOfTheDayThatItMissed`.

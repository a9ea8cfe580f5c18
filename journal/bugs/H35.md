# H35: if the survivor of `declare-lost` died at once, no other could be named

**Found by** a model that followed the runbook and had not written the code.

**How it showed.** The two other holders returned with their copies, and the order refused both. Only `abandon-day` was left.

**Cause.** A second order needed the first survivor's report that it had failed, since a stopped copy could not be examined and an empty one might pass ([L26](L26.md)).

**Fix.** Stopped copies are now examined ([L53](L53.md)). While the other copies are kept, a second order is taken once the first survivor has failed or has been silent for 35 s. Every node is asked, and the fullest copy must be named.

**Cost.** Events that the first survivor acknowledged alone are lost with it. A survivor that failed two orders ago counts as the fullest, and must be stopped.

**Tests.** `WritingOffTest.anotherSurvivorCanBeNamedOnceTheFirstHasDiedAndItsLeaseIsOut`, `SurvivorCheckTest`.

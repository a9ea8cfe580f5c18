# O17: `/readyz` gave 200 on a node that was cut off

**Found by** a model that tested the core under faults and had not written it.

**How it showed.** After a minute without the controller, the node gave 503 to every read and event, and called itself ready.

**Cause.** Readiness was decided once, and ignored the age of the node's view.

**Fix.** A node is not ready while its view is too old to let a token in.

**Cost.** A minute after the controller has lost its majority, no node is ready.

**Test.** `ReadinessTest.itIsNotReadyWhileItsViewIsTooOldToLetAnybodyIn`.

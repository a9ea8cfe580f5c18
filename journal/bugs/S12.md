# S12: two orders were in no audit log, and a token could push its own changes out

**Found by** a model that compared the promises. One that tested the runbooks showed the first part on real processes.

**How it showed.** After `declare-controller-lost`, which can bring revoked tokens back, `admin audit` had no entry for it. Nor had it for `declare-dead`. And 10,000 harmless changes emptied the log.

**Cause.** Both orders are given while there is no controller. The log had a limit, and the changes had none.

**Fix.** The commands leave their entry in the node's folder before they act, and the node hands it to the controller once there is one. After 3,000 changes in two days, the orders that can be
repeated without end are refused: creating a token, applying settings, adding a node and storing a catalogue. So an entry stays long enough for a daily backup.

**Cost.** A flood blocks those four orders for up to two days. The entry is lost if the folder is lost before the controller is back.

**Tests.** `AuditingTest`, `DeadPeerIT.afterAPowerCutThatOneDoesNotSurviveTheOperatorDeclaresItDead`.

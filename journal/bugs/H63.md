# H63: after a total loss, no dead node's drain ever ended

**Found by** a model that tested the operator's tools and had not written them. The fix of [L51](L51.md) caused it.

**How it showed.** Days after a total loss and a restore, `replace` of a dead node waited for "closed days that the controller has no record of". Only `give-up` ended that. So it was after a lost controller whose survivor had missed a midnight, with every day restored.

**Cause.** The drain went by the budget's list of unrecorded days. That includes the day that was abandoned, or on which the cluster was created again, which no backup can take off it.
The same list kept `data/former-controller` for ever, and every moved counter shard that held the new cluster's first day.

**Fix.** A drain waits, and the former controller stays, while readers get 503 for lost minutes, which a restore or `give-up-days` ends. After a rollback they also wait for whole days that are not restored, even past `give-up-days`.
They now wait too for a day of which only the controller's file was restored. A moved shard goes if its unrecorded days are the cluster's own.

**Cost.** After a total loss, a dead node's drain needs `give-up-days` if some closed day is in no backup. The controller keeps no record of which disks it has seen empty, and a silent one may be the lost cluster's.

**Tests.** Four in `ClosedDayTest`, from `afterATotalLossADeadNodesDrainEndsOnceNoDayIsInDoubt` on, and `ShardDirectoryTest`.

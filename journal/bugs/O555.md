# O555: the printed order for a forgotten node was refused

**Found by** a model that tested the fixes of recoveries, and had not written them.

**How it showed.** `add-node --id n4` failed while the operator's folder still had `nodes/n4`.

**Cause.** [L55](L55.md)'s advice went through the command that writes a new folder.

**Fix.** For a node that `status` names as forgotten, the command writes none.

**Cost.** None.

**Test.** `ReturningNodesIT`.

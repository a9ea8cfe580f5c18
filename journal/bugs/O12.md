# O12: `status` hid a node of another release

**Found by** a model that tested upgrades and had not written them.

**How it showed.** With one of three nodes left on 1.0.0, it only said that it waited for that node.

**Cause.** Only the controller's diagnosis listed refused callers, and there was no controller.

**Fix.** A node's own findings name them too.

**Also reported:** a new leader called running nodes `silent`, since it had not heard them yet. For its first three heartbeats they are now `unknown`, and no problem is listed of them or their shards.

**Cost.** None.

**Tests.** `NodeOrdersIT.aNodeWithoutAControllerNamesThePeerOfAnotherRelease`, `NewLeaderStatusTest`.

The script that showed it now publishes a minute before the upgrade. Without that it meets the halt that [N1](N1.md) names as a cost.

# O11: `up` hung or failed after a drain

**Found by** a model that followed the runbook and had not written it.

**How it showed.** After a token's rotation it waited for a drained node. Once that node's ports were reused, it failed.

**Cause.** It asked for the removed nodes with the first operator token, and only after it had started every folder.

**Fix.** It asks the controller for its members under a node's certificate. Of two folders with the same ports it starts the recorded member, or else the later one.
A founder always gives way, since a folder of 2.0.0 records the founders as its members for good.

**Cost.** None.

**Tests.** `UpIT.resumingNeedsNoTokenAndSkipsADrainedNodeWhosePortsAreReused`, `DisplacedNodeTest`.

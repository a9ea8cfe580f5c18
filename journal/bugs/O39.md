# O39: `status --wait` succeeded while a node's copy of the controller was stopped

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** n3 restarted with its copy of the controller unwritable, and was `up`. The rolling restart went on to n2, which left no controller.

**Cause.** A node's report had its ledgers and counters, and nothing of the controller. The twin of [O35](O35.md).

**Fix.** The report says whether that copy works, and why not. A node that should have one is `starting` until it does, and `status` lists the reason.

**Cost.** None.

**Test.** `NodeStateTest.aCopyOfTheControllerMustWorkToo`.

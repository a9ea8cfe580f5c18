# H26: one cut link between two ordinary nodes stopped every release

**Found by** a model that tested the core under faults, and had not written it.

**How it showed.** On four nodes, with the link between two of them cut, nothing was published, and `status` offered `abandon-day`.

**Cause.** Each of the two led a ledger whose other deciding copy was on the other. The third copies only stored, and so had no rows. Each node's counters thus lacked one ledger's rows. A storing copy
loaded only for a silent or broken node.

**Fix.** A copy that its leader has left out no longer counts as deciding, so the storing copy loads.

**Cost.** Releases wait until the group has left the copy out, and for the load.

**Test.** `StoringPlannerTest.aStoringCopyDecidesInPlaceOfOneThatItsLeaderHasLeftOut`.

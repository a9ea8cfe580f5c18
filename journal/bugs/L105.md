# L105: the survivor of `declare-lost` deleted its own copy, the only one, if its shard split just then

**Found by** a model that tested the fix of [L104](L104.md), and had not written it. It is older than that fix.

**How it showed.** Two of a shard's nodes had lost the controller, but still reached the third. `declare-lost` named that one 2.5 s before the minute's end, on a slow disk. Its copy, still in the old group, applied a pending split and reported it.
The node then removed its copy as one from before the rescue, and the other two removed theirs. Only `abandon-day` was left.

**Cause.** Listing the halves ended the order, whether or not the survivor had seen it. By reading, so did a cluster that wants only one copy.

**Fix.** While a shard is left to its survivor, the controller changes nothing of it until that node leads a group of one, which it reports only after its check. A shard's only member never deletes its copy for a rescue.

**Tests.** `PlannerTest.aSplitEndsNoRescueBeforeItsSurvivorLeads`, which fails without the fix, and `LedgerServiceTest.aSurvivorThatHasSplitAlreadyComesToLeadAlone`.

# H361: before an upgrade was finalized, a plan was logged that 4.0.0 cannot read

**Found by** a model that tested the fix of [H301](H301.md), and had not written it.

**How it showed.** A rollup with spaced repeats inherited a `per_key` above 31. A node that went back to 4.0.0 could then not read the schedule, and never rejoined.

**Cause.** That fix lowered the cap when the plan was read, and not in the plan itself.

**Fix.** At level 4 the plan spells the lowered cap out.

**Cost.** None.

**Test.** `CapPlannerTest`.

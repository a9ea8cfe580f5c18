# H301: accepted settings stopped the controller for good

**Found by** a model that tested 4.0.0, and had not written it.

**How it showed.** A rollup had spaced repeats and no `per_key`, and the operator set `caps.expected_events = 3000`. From 23:00 every step of the controller's leader threw, so `status` and all orders gave 503, and the next day got no plan.

**Cause.** The rollup inherits each day's `per_key`, which self-set caps take up to 100. Spaced repeats allow 31. Settings are checked only at the smallest caps.

**Fix.** A `per_key` that the cluster chose is lowered to what the rollup's rule allows. Only cases that threw have changed, and the ledgers and the noise both take a rollup's caps from that one method.

At level 4 the plan spells that `per_key` out, since 4.0.0 could not read it otherwise. Any other exception in planning now shows in `status`, and the leader goes on taking orders.

**Cost.** None.

**Tests.** `RollupCapsTest`, `CapPlannerTest`, `DayPlannerTest.aFailureLeavesTheLeaderToTakeOrdersAndIsTriedAgain`.
